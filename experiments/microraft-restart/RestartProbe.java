import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.model.message.RaftMessage;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Five MicroRaft nodes on one thread. One follower loses its log, as after a rollback to its first day. */
public class RestartProbe {
    record Endpoint(Object getId) implements RaftEndpoint {}

    record Event(long timeMs, long sequence, Runnable action) {}

    final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeMs).thenComparingLong(Event::sequence));
    final List<RaftEndpoint> endpoints =
            IntStream.range(0, 5).<RaftEndpoint>mapToObj(Endpoint::new).toList();
    final Map<RaftEndpoint, Process> processes = new HashMap<>();
    final Set<RaftEndpoint> isolated = new HashSet<>();
    final Random random = new Random(1);
    long nowMs;
    long eventCount;

    class Process implements RaftNodeExecutor, Transport, StateMachine {
        final RaftEndpoint endpoint;
        final RaftNode node;
        int appliedCount;

        Process(RaftEndpoint endpoint) {
            this.endpoint = endpoint;
            processes.put(endpoint, this);
            InstantSource time = () -> Instant.ofEpochMilli(nowMs);
            Clock clock = time.withZone(ZoneOffset.UTC);
            node = RaftNode.newBuilder().setGroupId("probe").setLocalEndpoint(endpoint)
                    .setInitialGroupMembers(endpoints).setExecutor(this).setTransport(this).setStateMachine(this)
                    .setRandom(random).setClock(clock).build();
            node.start();
        }

        public void execute(Runnable task) {
            submit(task);
        }

        public void submit(Runnable task) {
            schedule(task, 0, TimeUnit.MILLISECONDS);
        }

        public void schedule(Runnable task, long delay, TimeUnit unit) {
            events.add(new Event(nowMs + unit.toMillis(delay), eventCount++, () -> {
                if (processes.get(endpoint) == this) {
                    task.run();
                }
            }));
        }

        public void send(RaftEndpoint target, RaftMessage message) {
            if (!isolated.contains(endpoint) && !isolated.contains(target)) {
                schedule(() -> processes.get(target).node.handle(message), 1, TimeUnit.MILLISECONDS);
            }
        }

        public boolean isReachable(RaftEndpoint target) {
            return true;
        }

        public Object runOperation(long commitIndex, Object operation) {
            return operation.equals("entry") ? ++appliedCount : 0;
        }

        public void takeSnapshot(long commitIndex, Consumer<Object> consumer) {
            consumer.accept(appliedCount);
        }

        public void installSnapshot(long commitIndex, List<Object> chunks) {
            appliedCount = (Integer) chunks.getFirst();
        }

        public Object getNewTermOperation() {
            return "new term";
        }
    }

    void runFor(long durationMs) {
        long endMs = nowMs + durationMs;
        while (events.element().timeMs <= endMs) {
            Event event = events.remove();
            nowMs = event.timeMs;
            event.action.run();
        }
        nowMs = endMs;
    }

    void replicateEntries(Process leader, int entryCount) {
        for (int index = 0; index < entryCount; index++) {
            leader.node.replicate("entry");
            runFor(50);
        }
    }

    void main() {
        endpoints.forEach(Process::new);
        runFor(20_000);
        Process leader = processes.get(processes.get(endpoints.getFirst()).node.getTerm().getLeaderEndpoint());
        List<RaftEndpoint> followers = new ArrayList<>(endpoints);
        followers.remove(leader.endpoint);
        replicateEntries(leader, 10);

        Process restarted = new Process(followers.getFirst());
        replicateEntries(leader, 1200);
        System.out.printf("60 s after the restart: leader applied %d entries, restarted follower %d%n",
                leader.appliedCount, restarted.appliedCount);

        isolated.addAll(followers.subList(1, 3));
        int appliedBefore = leader.appliedCount;
        replicateEntries(leader, 100);
        System.out.printf("with two other followers isolated: %d of 100 entries committed in 5 s%n",
                leader.appliedCount - appliedBefore);
    }
}
