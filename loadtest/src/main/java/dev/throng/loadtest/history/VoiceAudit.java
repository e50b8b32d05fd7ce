package dev.throng.loadtest.history;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Iterator;

/** Samples the latency of group voice, where a lost frame counts as late, and checks who hears whom (P3). */
final class VoiceAudit {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int FRAME_BYTES = 60;
    private static final long TIMEOUT_US = 1_000_000;

    /** A sampled frame that one member must receive. */
    record Probe(Session speaker, long frameIndex, long sentUs) {}

    private final Session session;
    private final Relations relations;
    private long frameCount;

    VoiceAudit(Session session, Relations relations) {
        this.session = session;
        this.relations = relations;
    }

    /** Returns a frame that holds the speaker and the frame's index. */
    byte[] createFrame(long nowUs) {
        long frameIndex = frameCount++;
        if (isSampled(session.avatarId, frameIndex)) {
            var probe = new Probe(session, frameIndex, nowUs);
            for (long memberId : session.roster.memberIds()) {
                Session listener = session.history.findSession(memberId);
                if (listener != null && listener != session && isRequired(probe, listener)) {
                    listener.voiceProbes.add(probe);
                }
            }
        }
        return ByteBuffer.allocate(FRAME_BYTES)
                .putLong(session.avatarId)
                .putLong(frameIndex)
                .array();
    }

    void onFrame(long speakerId, byte[] frame, long nowUs) {
        relations.onGroupDelivery(speakerId, 0, nowUs);
        if (frame.length != FRAME_BYTES || (long) LONGS.get(frame, 0) != speakerId) {
            session.reportViolation(Promise.P3, "received a voice frame that avatar %d did not send", speakerId);
            return;
        }
        long frameIndex = (long) LONGS.get(frame, Long.BYTES);
        if (isSampled(speakerId, frameIndex)) {
            for (Iterator<Probe> probes = session.voiceProbes.iterator(); probes.hasNext(); ) {
                Probe probe = probes.next();
                if (probe.speaker.avatarId == speakerId && probe.frameIndex == frameIndex) {
                    probes.remove();
                    recordSample(probe, nowUs);
                    return;
                }
            }
        }
    }

    void poll(long nowUs) {
        for (Probe probe; (probe = session.voiceProbes.peek()) != null && nowUs - probe.sentUs > TIMEOUT_US; ) {
            session.voiceProbes.remove();
            recordSample(probe, nowUs);
        }
    }

    private boolean isSampled(long speakerId, long frameIndex) {
        return (speakerId + frameIndex) % session.history.sampling.voiceFrameInterval() == 0;
    }

    private void recordSample(Probe probe, long nowUs) {
        if (isRequired(probe, session)) {
            session.history.append(new HistoryRecord.VoiceSample(
                    session.avatarId, probe.speaker.avatarId, (int) Math.ceilDiv(nowUs - probe.sentUs, 1000)));
        }
    }

    private static boolean isRequired(Probe probe, Session listener) {
        return !listener.slowReader
                && isSettledMember(listener, probe.sentUs)
                && isSettledMember(probe.speaker, probe.sentUs)
                && listener.roster.groupId() == probe.speaker.roster.groupId();
    }

    private static boolean isSettledMember(Session member, long sentUs) {
        return member.online && !member.wasAbsentSince(sentUs) && member.rosterChangedUs < sentUs - TIMEOUT_US;
    }
}
