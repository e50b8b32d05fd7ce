package dev.throng.gateway;

import static dev.throng.gateway.GatewayTiming.MAX_RESEND_TIMEOUT_NS;
import static dev.throng.gateway.GatewayTiming.MIN_RESEND_TIMEOUT_NS;

import dev.throng.gateway.metrics.Counter;
import dev.throng.protocol.client.InputQueue;
import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Prefetchable;
import dev.throng.protocol.node.WorldNotice;
import java.util.function.ToIntFunction;

/** Carries one session's inputs to the avatar's region, and resends them until they are acknowledged (go-back-N). */
final class InputRelay implements Prefetchable {
    /** The hint of an action whose target cannot be located yet. It and the later inputs wait. */
    static final int HINT_NOT_READY = -1;
    /** The most inputs in flight. It bounds what a client that outruns its input budget can cost a region. */
    static final int WINDOW_SIZE = 64;

    private final SessionContext context;
    private final long avatarId;
    private final ToIntFunction<Action> hintFinder;
    private final InputQueue queue = new InputQueue();
    private int sessionEpoch;
    private int regionId;
    private boolean awaitingArrival;
    private long relayedSequence;
    private long logoutSequence = Long.MAX_VALUE;
    private long groupChatSequence;
    private long progressNs;
    private long resendDueNs;

    InputRelay(SessionContext context, long avatarId, ToIntFunction<Action> hintFinder) {
        this.context = context;
        this.avatarId = avatarId;
        this.hintFinder = hintFinder;
    }

    /** Returns the region to which inputs go, or 0 before {@link #start}. */
    int getRegionId() {
        return regionId;
    }

    @Override
    public long prefetchState() {
        return resendDueNs + queue.prefetchState();
    }

    long getAcknowledgedSequence() {
        return queue.getAcknowledgedSequence();
    }

    long getLastSequence() {
        return queue.getLastSequence();
    }

    /** Returns whether a relayed logout is among the inputs up to {@code lastInputSequence}. */
    boolean isLogoutApplied(long lastInputSequence) {
        return logoutSequence <= lastInputSequence;
    }

    boolean hasRelayedLogout() {
        return logoutSequence != Long.MAX_VALUE;
    }

    /** Returns the input of the latest group chat that has been relayed, or 0. */
    long getGroupChatSequence() {
        return groupChatSequence;
    }

    /** Returns for how long inputs have been in flight without an acknowledgement. */
    long getStallNs(long nowNs) {
        return hasInputsInFlight() ? nowNs - progressNs : 0;
    }

    /** Drops the inputs up to {@code sequence}, and returns whether that is progress. */
    boolean acknowledge(long sequence) {
        if (!queue.acknowledge(sequence)) {
            return false;
        }
        relayedSequence = Math.max(relayedSequence, sequence);
        restartTimers();
        return true;
    }

    void start(WorldNotice.Attached attached) {
        sessionEpoch = attached.sessionEpoch();
        regionId = attached.regionId();
        acknowledge(attached.state().lastInputSequence());
        relayInputs();
    }

    void onInputMessage(ByteReader reader) {
        queue.readMessage(reader);
        if (queue.getActionCount() > Limits.MAX_UNRESOLVED_ACTIONS) {
            throw new MalformedMessageException("client exceeds maxUnresolvedActions=" + Limits.MAX_UNRESOLVED_ACTIONS);
        }
        relayInputs();
    }

    /** Takes a committed version of the avatar, whose next input {@code nextRegionId} applies. */
    void onVersion(long lastInputSequence, int nextRegionId) {
        if (lastInputSequence < queue.getAcknowledgedSequence()) {
            return; // The mirror lags behind an answer from the owner.
        }
        boolean progressed = acknowledge(lastInputSequence);
        boolean departed = nextRegionId != regionId;
        // A target that installs the avatar late has discarded the inputs that came before it.
        boolean arrivedWithoutInputs = awaitingArrival && !progressed;
        regionId = nextRegionId;
        awaitingArrival = departed;
        if (departed || arrivedWithoutInputs) {
            resendInputs(Counter.HANDOFF_RESENDS);
        }
        relayInputs();
    }

    void resendInputs(Counter reason) {
        if (hasInputsInFlight()) {
            long nowNs = context.nanoTime();
            resendDueNs = nowNs + Math.clamp(getStallNs(nowNs) / 4, MIN_RESEND_TIMEOUT_NS, MAX_RESEND_TIMEOUT_NS);
            for (long sequence = queue.getAcknowledgedSequence() + 1; sequence <= relayedSequence; sequence++) {
                if (!tryWriteRecord(sequence)) {
                    break;
                }
            }

            context.counters().increment(reason);
        }
    }

    /** Returns whether an input in flight should have been acknowledged by {@code timeNs}. */
    boolean isResendDue(long timeNs) {
        return timeNs >= resendDueNs && hasInputsInFlight();
    }

    /** Returns a time before which no input, not even one that is still to arrive, needs a retry of {@link #relayInputs} or a resend. */
    long getNextCheckNs(long nowNs) {
        if (relayedSequence < queue.getLastSequence()) {
            return nowNs;
        }
        return Math.min(hasInputsInFlight() ? resendDueNs : Long.MAX_VALUE, nowNs + MIN_RESEND_TIMEOUT_NS);
    }

    void relayInputs() {
        long endSequence = Math.min(queue.getLastSequence(), queue.getAcknowledgedSequence() + WINDOW_SIZE);
        while (regionId != 0 && relayedSequence < Math.min(endSequence, logoutSequence)) {
            if (!hasInputsInFlight()) {
                restartTimers();
            }
            if (!tryWriteRecord(relayedSequence + 1)) {
                return;
            }
            relayedSequence++;
            context.counters().increment(Counter.INPUTS_RELAYED);
        }
    }

    private boolean tryWriteRecord(long sequence) {
        Input input = queue.get(sequence);
        Action action = input.action();
        if (action instanceof Action.Logout) {
            logoutSequence = sequence;
        } else if (action instanceof Action.Chat chat && chat.groupOnly()) {
            groupChatSequence = Math.max(groupChatSequence, sequence);
        }
        int hint = action == null ? 0 : hintFinder.applyAsInt(action);
        if (hint == HINT_NOT_READY) {
            return false;
        }
        context.inputs().addRecord(regionId, avatarId, sessionEpoch, sequence, input, hint);
        return true;
    }

    boolean hasInputsInFlight() {
        return relayedSequence > queue.getAcknowledgedSequence();
    }

    private void restartTimers() {
        progressNs = context.getLatestNs();
        resendDueNs = progressNs + MIN_RESEND_TIMEOUT_NS;
    }
}
