package dev.throng.gateway;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * One thread's connections, its sessions by index, and when each needs its timeouts checked. A punctual session postpones that time with each frame,
 * so a sweep reads only its element of one array. Any call may close a session or a connection.
 */
final class SessionTable {
    private static final int MIN_CAPACITY = 16;

    private final IntArrayList freeIndexes = new IntArrayList();
    private final SharedState shared;
    private final List<ClientChannel> channels = new ArrayList<>();
    private final AtomicInteger sessionCount = new AtomicInteger();
    private @Nullable Session[] sessions = new Session[0];
    private long[] checkTimesNs = new long[0];
    private int indexCount;

    SessionTable(SharedState shared) {
        this.shared = shared;
    }

    /** Any thread may call it. */
    int getSessionCount() {
        return sessionCount.get();
    }

    /** Returns the gateway's number of connections, this one included. */
    int addChannel(ClientChannel channel) {
        channels.add(channel);
        return shared.connectionCount.incrementAndGet();
    }

    void sweepChannels(Consumer<ClientChannel> action) {
        channels.removeIf(ClientChannel::isClosed);
        channels.forEach(action);
    }

    /** Adds a session whose check is due, and returns its index. */
    int addSession(Session session) {
        sessionCount.incrementAndGet();
        shared.sessionCount.incrementAndGet();
        int index = freeIndexes.isEmpty() ? indexCount++ : freeIndexes.removeAt(freeIndexes.size() - 1);
        if (index == sessions.length) {
            sessions = Arrays.copyOf(sessions, Math.max(MIN_CAPACITY, 2 * index));
            checkTimesNs = Arrays.copyOf(checkTimesNs, sessions.length);
        }
        sessions[index] = session;
        checkTimesNs[index] = Long.MIN_VALUE;
        return index;
    }

    void removeSession(int index) {
        sessions[index] = null;
        freeIndexes.addInt(index);
        sessionCount.decrementAndGet();
        shared.sessionCount.decrementAndGet();
    }

    /** Returns a number above every index that has been in use. */
    int getIndexCount() {
        return indexCount;
    }

    @Nullable
    Session findSession(int index) {
        return sessions[index];
    }

    void setCheckTime(int index, long timeNs) {
        checkTimesNs[index] = timeNs;
    }

    /** Passes {@code action} each session whose check is due by {@code timeNs}. It stays due until {@link #setCheckTime}. */
    void sweepDueSessions(long timeNs, Consumer<Session> action) {
        for (int index = 0; index < indexCount; index++) {
            if (checkTimesNs[index] <= timeNs && sessions[index] instanceof Session session) {
                checkTimesNs[index] = Long.MIN_VALUE;
                action.accept(session);
            }
        }
    }

    void sweepAllSessions(Consumer<Session> action) {
        sweepDueSessions(Long.MAX_VALUE, action);
    }
}
