package dev.throng.protocol.telemetry;

/** A measured part of the input-to-visible latency. The stages on the path follow each other; the others explain them. */
public enum Stage {
    /** From a bot's input being due until the bot sends it. */
    BOT_LAG("botLag", true),
    /** How late a session thread runs a timer. It estimates how long an input waits in its socket. */
    SESSION_LAG("sessionLag", false),
    /** From the gateway reading an input until its batch leaves. */
    INPUT("input", true),
    /** The part of {@link #INPUT} after the batch was due. */
    BATCH_DELAY("batchDelay", false),
    /** From a batch leaving until the region's leader has read it. */
    TRANSIT("transit", true),
    /** From the leader reading a batch until it starts the proposal. */
    TICK_WAIT("tickWait", true),
    /** From a tick being due until the leader starts its proposal. */
    PROPOSAL_DELAY("proposalDelay", false),
    /** How late an input arrived, if the tick for which its batch was scheduled had already been proposed. */
    MISSED_TICK("missedTick", false),
    /** From the start of a proposal until its frame is published. */
    COMMIT("commit", true),
    /** One write and fsync of the log, on leaders and followers, until the world thread sees its completion. */
    FSYNC("fsync", false),
    /** The part of {@link #COMMIT} in which the leader applies the entry. */
    APPLY("apply", false),
    /** From a frame being published until a gateway's mirror has applied it. */
    STREAM("stream", true),
    /** From the mirror applying a frame of a view's own region until the view's frame is encoded. */
    BUILD("build", true),
    /** The part of {@link #BUILD} in which the view waits for its other regions. */
    REGION_WAIT("regionWait", false),
    /** Encrypting a frame and writing it to the socket. */
    SEND("send", true),
    /** How long a frame waited, if its connection was not writable. Such a frame is left out of {@link #BUILD}. */
    SEND_BLOCKED("sendBlocked", false),
    /** For how long a bot thread has had more readable sockets than it reads in one batch. */
    BOT_READ("botRead", true);

    private final String key;
    private final boolean onPath;

    Stage(String key, boolean onPath) {
        this.key = key;
        this.onPath = onPath;
    }

    /** Returns the name in statuses, metrics and reports. */
    public String getKey() {
        return key;
    }

    public boolean isOnPath() {
        return onPath;
    }
}
