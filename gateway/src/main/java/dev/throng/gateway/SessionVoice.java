package dev.throng.gateway;

import dev.throng.gateway.metrics.Counter;
import dev.throng.protocol.client.ClientMessage;
import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.Prefetchable;
import dev.throng.protocol.node.TokenBucket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** One session as a speaker and listener in its group. */
final class SessionVoice implements Prefetchable {
    private static final int FRAMES_PER_SECOND = 60;
    private static final int BURST_FRAMES = 30;
    private static final int MAX_EARLY_FRAME_COUNT = 4;

    private final SessionContext context;
    private final ClientChannel channel;
    private final long avatarId;
    private final long startNs;
    private final TokenBucket budget;
    private final LongPredicate isBlocked;

    /** What the client says between its resume and the owner's answer, which names the group; null afterwards. */
    private @Nullable List<GatewayMessage.Voice> earlyFrames = new ArrayList<>();

    private long groupId;

    /** The group in the avatar's latest version. The roster follows only when the client has read that version. */
    private long mirroredGroupId;

    private long[] sortedMemberIds = {};

    /** Null until the cluster thread has added this session to its group. */
    private @Nullable VoiceLog log;

    private long nextSequence;
    private boolean muted;

    SessionVoice(SessionContext context, ClientChannel channel, long avatarId, LongPredicate isBlocked) {
        this.isBlocked = isBlocked;
        this.context = context;
        this.channel = channel;
        this.avatarId = avatarId;
        startNs = context.nanoTime();
        budget = new TokenBucket(FRAMES_PER_SECOND, BURST_FRAMES, startNs);
    }

    void start(Roster initialRoster, boolean resumed) {
        setRoster(initialRoster, resumed);
        mirroredGroupId = groupId;
        if (groupId != 0) {
            if (resumed) {
                callRelay(relay -> relay.holdFrames(avatarId, startNs));
            }
            Objects.requireNonNull(earlyFrames).forEach(this::publishFrame);
        }
        earlyFrames = null;
    }

    void setMuted(boolean newMuted) {
        muted = newMuted;
    }

    void setMirroredGroupId(long newMirroredGroupId) {
        mirroredGroupId = newMirroredGroupId;
    }

    void setRoster(Roster roster) {
        queueFrames();
        setRoster(roster, false);
    }

    private void setRoster(Roster roster, boolean replay) {
        sortedMemberIds =
                roster.memberIds().stream().mapToLong(Long::longValue).sorted().toArray();
        long newGroupId = roster.groupId();
        if (newGroupId == groupId) {
            return;
        }
        if (groupId != 0) {
            long oldGroupId = groupId;
            callRelay(relay -> relay.removeMember(oldGroupId));
        }
        groupId = newGroupId;
        log = null;
        if (groupId != 0) {
            callRelay(relay -> relay.addMember(newGroupId, this, replay));
        }
    }

    void speak(int sessionEpoch, ClientMessage.Voice message) {
        if (!budget.tryTake(1, context.getLatestNs())) {
            context.counters().increment(Counter.VOICE_FRAMES_DROPPED);
            return;
        }
        context.counters().increment(Counter.VOICE_FRAMES);
        var frame = new GatewayMessage.Voice(avatarId, sessionEpoch, message.sequence(), message.frame());
        if (earlyFrames != null) {
            if (earlyFrames.size() == MAX_EARLY_FRAME_COUNT) {
                earlyFrames.removeFirst();
                context.counters().increment(Counter.VOICE_FRAMES_DROPPED);
            }
            earlyFrames.add(frame);
        } else if (groupId != 0) {
            publishFrame(frame);
        }
    }

    /** Any thread may call it. */
    void startListening(long logGroupId, VoiceLog groupLog, long firstSequence) {
        context.tasks().executeLazily(() -> {
            if (groupId == logGroupId) {
                log = groupLog;
                nextSequence = firstSequence;
            }
        });
    }

    @Override
    public long prefetchState() {
        return log == null || log.getEndSequence() == nextSequence ? 0 : sortedMemberIds.length;
    }

    /** Queues the group's new frames whose speakers the session's roster lists. They leave with the next message. */
    void queueFrames() {
        VoiceLog current = log;
        if (current == null) {
            return;
        }
        for (long endSequence = current.getEndSequence(); nextSequence < endSequence; nextSequence++) {
            VoiceLog.Entry entry = current.findEntry(nextSequence);
            if (entry == null
                    || (isAudible(entry.frame().speakerId())
                            && !channel.offerWithNextFrame(entry.frame().message()))) {
                context.counters().increment(Counter.VOICE_FRAMES_DROPPED);
            }
        }
    }

    private boolean isAudible(long speakerId) {
        return speakerId != avatarId
                && mirroredGroupId == groupId
                && Arrays.binarySearch(sortedMemberIds, speakerId) >= 0
                && !isBlocked.test(speakerId);
    }

    private void publishFrame(GatewayMessage.Voice voice) {
        if (muted) {
            return;
        }
        var frame = new VoiceFrame(groupId, avatarId, GatewayMessage.CODEC.encode(voice));
        context.cluster().tasks().executeLazily(() -> context.cluster().voice().publishFrame(frame));
    }

    private void callRelay(Consumer<VoiceRelay> call) {
        context.cluster().tasks().execute(() -> call.accept(context.cluster().voice()));
    }
}
