package dev.throng.gateway;

import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.settings.VersionedSettings;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** Sends the access areas to one thread's sessions, when they start and after each change. Clients only predict with them, so they can wait. */
final class AccessAreaSender {
    private static final int MAX_BYTES_PER_TICK = 128 << 10;

    /** The cost of a message, as bytes. */
    private static final int MESSAGE_OVERHEAD_BYTES = 1 << 10;

    private static final byte[] NO_CUES = GatewayMessage.CODEC.encode(new GatewayMessage.Cues(List.of()));

    private final SharedState shared;
    private final SessionTable sessions;

    /** Holds only sessions that are open. */
    private final SequencedSet<Session> waitingSessions = new LinkedHashSet<>();

    private VersionedSettings settings = VersionedSettings.INITIAL;
    private byte[] message = {};
    private long refillNs = Long.MIN_VALUE;
    private int remainingBytes;

    AccessAreaSender(SharedState shared, SessionTable sessions) {
        this.shared = shared;
        this.sessions = sessions;
    }

    /** A resumed client can have areas that a later version has removed, so it gets an empty list too. */
    void addSession(Session session) {
        if (shared.settings.isNewerThan(VersionedSettings.INITIAL)) {
            waitingSessions.add(session);
        }
    }

    void removeSession(Session session) {
        waitingSessions.remove(session);
    }

    /** Call it at least once a tick while the thread has sessions. */
    void sendAreas(long nowNs) {
        VersionedSettings newest = shared.settings;
        if (newest.isNewerThan(settings)) {
            if (!newest.values().accessAreas().equals(settings.values().accessAreas())) {
                sessions.sweepAllSessions(session -> {
                    if (session.isAttached()) {
                        waitingSessions.add(session);
                    }
                });
            }
            settings = newest;
            message = GatewayMessage.CODEC.encode(new GatewayMessage.AccessAreas(
                    newest.version(), newest.values().accessAreas()));
        }
        if (nowNs >= refillNs) {
            refillNs = nowNs + Limits.TICK_NS;
            remainingBytes = MAX_BYTES_PER_TICK;
        }
        for (;
                remainingBytes > 0 && !waitingSessions.isEmpty();
                remainingBytes -= message.length + MESSAGE_OVERHEAD_BYTES) {
            ClientChannel channel = waitingSessions.removeFirst().getChannel();
            channel.sendBytes(message, 0, message.length);
            if (settings.cues().isEmpty()) {
                // CueSender is idle, and a resumed client can have a cue that has since been cancelled and removed.
                channel.sendBytes(NO_CUES, 0, NO_CUES.length);
            }
        }
    }
}
