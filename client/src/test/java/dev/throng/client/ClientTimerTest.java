package dev.throng.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ClientTimerTest implements ClientLoop {
    private static final long MS = 1_000_000;

    private final TreeMap<Long, Runnable> tasksByTimeNs = new TreeMap<>();
    private final List<Boolean> socketReadByRun = new ArrayList<>();
    private final ClientTimer timer = new ClientTimer(this, socketReadByRun::add);

    @Test
    void runsOnlyTheEarliestRequestOfAClientWithoutVisits() {
        timer.requestRun(300 * MS);
        timer.requestRun(200 * MS);
        timer.requestRun(400 * MS);
        assertThat(tasksByTimeNs).containsOnlyKeys(200 * MS, 300 * MS);
        tasksByTimeNs.values().forEach(Runnable::run);
        assertThat(socketReadByRun).containsExactly(false);
    }

    @Test
    void runsAtTheLastVisitBeforeADeadlineWithoutUsingTheLoop() {
        timer.onVisit(0);
        timer.requestRun(130 * MS);
        timer.onVisit(50 * MS);
        assertThat(socketReadByRun).isEmpty();
        timer.onVisit(100 * MS);
        assertThat(socketReadByRun).containsExactly(true);
        assertThat(tasksByTimeNs).isEmpty();
    }

    @Test
    void schedulesADeadlineThatPrecedesTheNextVisit() {
        timer.onVisit(100 * MS);
        timer.requestRun(130 * MS);
        tasksByTimeNs.get(130 * MS).run();
        assertThat(socketReadByRun).containsExactly(false);
    }

    @Override
    public ThrongClient login(LoginOptions options, ClientListener listener) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void schedule(long timeNs, Runnable task) {
        tasksByTimeNs.put(timeNs, task);
    }

    @Override
    public long nanoTime() {
        return 0;
    }
}
