package dev.throng.loadtest.check;

import dev.throng.client.ClientListener.CloseReason;
import dev.throng.loadtest.check.FakeEntity.Version;
import dev.throng.loadtest.history.FaultKind;
import dev.throng.loadtest.history.HistoryRecorder;
import dev.throng.loadtest.history.MemoryHistory;
import dev.throng.loadtest.history.RunPlan;
import dev.throng.protocol.client.Tier;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.game.Trade;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntBinaryOperator;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Records a flawless run of an ideal server, unless a test doctors it through the fields. The server interprets no
 * action: a test scripts both the action and its events.
 *
 * <p>Avatars 1 to {@code avatarCount} stand 1 m apart in a row; 1 and 2 are a group. They log in at tick 0, send an input
 * 10 ms before each tick, and get each version 20 ms after it. Node 1 owns avatars 1 and 2, and node 2 the others.
 */
final class SyntheticRun {
    static final int ORIGIN = 1_000_000;
    static final Roster PARTY = new Roster(7, 1, List.of(1L, 2L));
    static final int NODE_COUNT = 5;

    /** With this seed, avatars 1 to 4 audit their whole views in a run of any planned size. */
    static final long AUDITING_SEED = 1439;

    /** One version on its way to one client. */
    record Delivery(int observerId, int subjectId, int tick) {}

    private record Failover(List<Integer> nodeIds, long startMs, long endMs) {}

    private record Stop(List<Integer> serverIds, boolean killed, long startMs, long endMs) {}

    private record Task(long timeMs, int order, Runnable action) {}

    long seed = 1;
    int avatarCount = 4;
    int plannedAvatarCount;
    int shardCount = 1;
    int durationSeconds = 15;
    int warmupSeconds = 2;
    int performerId;
    int slowReaderId;
    int roundTripMs;
    boolean timingChecked = true;
    List<RunPlan.Venue> venues = List.of();
    List<RunPlan.Oscillation> oscillations = List.of();
    List<RunPlan.Fault> listedFaults = List.of();
    List<Integer> sampledGatewayIds = List.of();

    int[] sessionCapacities = {};

    /** The party as the tokens of avatars 1 and 2 list it. */
    Roster listedParty = PARTY;

    /** Whether another node owns the avatars of a stopped or partitioned one, from 1 s after the fault until its end. */
    boolean failingOver = true;

    /** Whether a killed or paused server reports no status, and a killed one returns with a new boot nonce. */
    boolean stoppingStatus = true;

    BiPredicate<Integer, Integer> sampledByNodeAndSecond = (_, _) -> true;
    /** How much later than the first process the second one was told to start. */
    long secondShardDelayMs;
    /** How far the second process's idea of the scenario's start is off. */
    long secondShardOffsetMs;

    IntUnaryOperator spawnX = avatarId -> ORIGIN + 100 * avatarId;
    IntPredicate admitted = _ -> true;
    IntFunction<List<Trade>> tradesAtLogin = _ -> List.of();
    IntBinaryOperator ownerByAvatarAndTick = (avatarId, _) -> avatarId <= 2 ? 1 : 2;
    IntUnaryOperator gatewayByAvatar = avatarId -> ownerByAvatarAndTick.applyAsInt(avatarId, 0);
    IntBinaryOperator sendLagMsByAvatarAndTick = (_, _) -> 0;
    IntFunction<Integer> crowdTotalByTick = _ -> avatarCount;
    Function<Delivery, Integer> delayMs = _ -> 20;

    /** Returns the tier, or null for an avatar outside the view. */
    Function<Delivery, Tier> tier = _ -> Tier.FIRST;

    /** Returns the version to deliver, or null to lose it. */
    BiFunction<Delivery, Version, Version> doctor = (_, version) -> version;

    BiConsumer<Integer, FakeStatus> statusDoctorBySecond = (_, _) -> {};

    final Map<Integer, FakeClient> clients = new TreeMap<>();
    final List<MemoryHistory> histories = new ArrayList<>();
    final List<HistoryRecorder> recorders = new ArrayList<>();
    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::timeMs).thenComparingInt(Task::order));
    private final Map<List<Integer>, Action> actions = new HashMap<>();
    private final Map<List<Integer>, List<EntityEvent>> events = new HashMap<>();
    private final Map<Integer, Long> lastDeliveryMs = new HashMap<>();
    private final Map<Integer, Version> versions = new TreeMap<>();
    private final List<Failover> failovers = new ArrayList<>();
    private final List<Stop> stops = new ArrayList<>();
    private int taskCount;
    private long nowMs;

    /** Makes the input of {@code tick}, whose sequence number is {@code tick}, carry {@code action}. */
    void send(int avatarId, int tick, Action action) {
        actions.put(List.of(avatarId, tick), action);
    }

    /** Sends an action that is answered with {@code status} in the same tick. */
    void send(int avatarId, int tick, Action action, ActionStatus status, EntityEvent... ownEvents) {
        send(avatarId, tick, action);
        emit(avatarId, tick, ownEvents);
        emit(avatarId, tick, new EntityEvent.ActionResult(tick, status));
    }

    /** Sends a chat to {@link #PARTY} that is accepted in the next tick, and that only {@code receiverIds} get. */
    void sendGroupChat(int speakerId, int tick, String text, int... receiverIds) {
        send(speakerId, tick, new Action.Chat(true, text));
        emit(speakerId, tick + 1, new EntityEvent.ActionResult(tick, ActionStatus.OK));
        for (int receiverId : receiverIds) {
            deliverGroupChat(tick * 50L + 40, receiverId, speakerId, tick, text);
        }
    }

    void deliverGroupChat(long timeMs, int receiverId, int speakerId, int tick, String text) {
        schedule(
                timeMs,
                receiverId,
                client -> client.recorder.onGroupChat(
                        new FakeEntity(versions.get(speakerId), Tier.FIRST),
                        new EntityEvent.Chatted(tick, PARTY.groupId(), text)));
    }

    void emit(int avatarId, int tick, EntityEvent... added) {
        events.computeIfAbsent(List.of(avatarId, tick), _ -> new ArrayList<>()).addAll(List.of(added));
    }

    void schedule(long timeMs, Runnable action) {
        tasks.add(new Task(timeMs, taskCount++, action));
    }

    void schedule(long timeMs, int avatarId, Consumer<FakeClient> action) {
        schedule(timeMs, () -> action.accept(clients.get(avatarId)));
    }

    void injectFault(FaultKind kind, long startMs, long endMs, Integer... nodeIds) {
        if (stoppingStatus
                && List.of(FaultKind.KILL, FaultKind.POWER_CUT, FaultKind.WIPE, FaultKind.PAUSE)
                        .contains(kind)) {
            stops.add(new Stop(List.of(nodeIds), kind != FaultKind.PAUSE, startMs, endMs));
        }
        if (failingOver
                && List.of(
                                FaultKind.KILL,
                                FaultKind.POWER_CUT,
                                FaultKind.PAUSE,
                                FaultKind.PARTITION,
                                FaultKind.PARTITION_ONE_WAY)
                        .contains(kind)) {
            failovers.add(new Failover(List.of(nodeIds), startMs + 1_000, endMs));
        }
        schedule(startMs, () -> {
            int faultId = recorders.getFirst().recordFaultStart(kind, List.of(nodeIds));
            schedule(endMs, () -> recorders.getFirst().recordFaultEnd(faultId));
        });
    }

    /** Holds the matching deliveries of the interval back until its end, and marks their subjects stale if asked. */
    void stall(Predicate<Delivery> affected, int startMs, int endMs, boolean marked) {
        Function<Delivery, Integer> previous = delayMs;
        delayMs = delivery -> affected.test(delivery) && delivery.tick * 50 >= startMs && delivery.tick * 50 < endMs
                ? endMs - delivery.tick * 50
                : previous.apply(delivery);
        for (int observerId = 1; marked && observerId <= avatarCount; observerId++) {
            for (int subjectId = 1; subjectId <= avatarCount; subjectId++) {
                long entityId = subjectId;
                if (affected.test(new Delivery(observerId, subjectId, 0))) {
                    schedule(startMs + 200, observerId, client -> client.setStale(entityId, true));
                    schedule(endMs + 1, observerId, client -> client.setStale(entityId, false));
                }
            }
        }
    }

    /** Starts a login attempt that is due now. */
    FakeClient startSession(int avatarId) {
        return startSession(avatarId, avatarId <= 2 ? listedParty : Roster.NONE);
    }

    /** Starts a login attempt whose token claims {@code party}. */
    FakeClient startSession(int avatarId, Roster party) {
        var identity = new Identity(avatarId, avatarId == performerId, party);
        HistoryRecorder history = recorders.get((avatarId - 1) / 2 % shardCount);
        return new FakeClient(
                avatarId,
                gatewayByAvatar.applyAsInt(avatarId),
                history.startSession(
                        identity,
                        avatarId <= 2 ? "friends" : "strangers",
                        avatarId == slowReaderId,
                        nowMs * 1_000_000));
    }

    /** Returns the party {@code firstId}, whose members have consecutive identifiers from {@code firstId} on. */
    static Roster createConsecutiveParty(int firstId, int size) {
        return new Roster(
                firstId, 0, LongStream.range(firstId, firstId + size).boxed().toList());
    }

    /** Logs the first member of {@code party} in at {@code loginMs} and out at {@code logoutMs}. Its inputs get no acknowledgement. */
    void schedulePartySession(Roster party, long loginMs, long logoutMs) {
        schedule(loginMs, () -> {
            FakeClient client = startSession(party.memberIds().getFirst().intValue(), party);
            client.logInAsMember(party);
            LongStream.iterate(loginMs + 50, dueMs -> dueMs < logoutMs, dueMs -> dueMs + 50)
                    .forEach(dueMs -> schedule(
                            dueMs,
                            () -> client.recorder.onInputSent(
                                    (dueMs - loginMs) / 50, new Input(0, 0, 0, 0, null), dueMs * 1_000_000)));
            schedule(logoutMs, () -> {
                client.recorder.onInputSent(
                        Math.ceilDiv(logoutMs - loginMs, 50),
                        new Input(0, 0, 0, 0, new Action.Logout()),
                        logoutMs * 1_000_000);
                client.recorder.onClosed(CloseReason.LOGGED_OUT, "");
            });
        });
    }

    static Roster getRoster(long avatarId) {
        return avatarId <= 2 ? PARTY : Roster.NONE;
    }

    Report check() {
        record();
        return Checker.check(histories);
    }

    void record() {
        for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
            var plan = new RunPlan(
                    "synthetic",
                    seed,
                    warmupSeconds * 1000L,
                    durationSeconds * 1000L,
                    Math.max(avatarCount, plannedAvatarCount),
                    shardIndex,
                    shardCount,
                    roundTripMs,
                    timingChecked,
                    venues,
                    oscillations,
                    listedFaults);
            histories.add(new MemoryHistory());
            long startNs = shardIndex == 1 ? secondShardOffsetMs * 1_000_000 : 0;
            recorders.add(new HistoryRecorder(() -> nowMs * 1_000_000, startNs, plan, histories.getLast()));
            recorders.getLast().recordStart(Instant.ofEpochMilli(shardIndex == 1 ? secondShardDelayMs : 0));
        }
        IntStream.rangeClosed(1, avatarCount).forEach(this::logIn);
        int endSecond = durationSeconds + 1;
        IntStream.rangeClosed(1, 20 * endSecond).forEach(this::scheduleTick);
        IntStream.rangeClosed(0, endSecond).forEach(second -> schedule(second * 1000L, () -> reportStatus(second)));
        schedule(endSecond * 1000L + 30, () -> clients.values().forEach(FakeClient::audit));
        while (!tasks.isEmpty()) {
            nowMs = tasks.element().timeMs;
            tasks.remove().action.run();
        }
        recorders.forEach(HistoryRecorder::close);
    }

    private void logIn(int avatarId) {
        FakeClient client = startSession(avatarId);
        if (!admitted.test(avatarId)) {
            client.recorder.onClosed(CloseReason.REFUSED, "no capacity");
            return;
        }
        int ownerNodeId = ownerByAvatarAndTick.applyAsInt(avatarId, 0);
        var version = new Version(
                avatarId,
                1,
                ownerNodeId,
                spawnX.applyAsInt(avatarId),
                ORIGIN,
                getRoster(avatarId).groupId(),
                0,
                0,
                List.of());
        versions.put(avatarId, version);
        clients.put(avatarId, client);
        client.openTrades = tradesAtLogin.apply(avatarId);
        client.logIn(version);
    }

    private void scheduleTick(int tick) {
        long dueMs = tick * 50L - 10;
        clients.forEach((avatarId, client) -> schedule(
                dueMs + sendLagMsByAvatarAndTick.applyAsInt(avatarId, tick),
                () -> client.recorder.onInputSent(
                        tick,
                        new Input(getStep(tick), 0, 0, 0, actions.get(List.of(avatarId, tick))),
                        dueMs * 1_000_000)));
        schedule(tick * 50L, () -> {
            versions.replaceAll((avatarId, previous) -> applyTick(avatarId, previous, tick));
            for (int observerId : clients.keySet()) {
                versions.forEach((subjectId, version) -> deliver(new Delivery(observerId, subjectId, tick), version));
            }
            Integer total = crowdTotalByTick.apply(tick);
            if (tick % 20 == 1 && total != null) {
                clients.values().forEach(client -> client.receiveSummary(total));
            }
        });
    }

    private static int getStep(int tick) {
        return tick % 2 == 0 ? -2 : 2;
    }

    private Version applyTick(int avatarId, Version previous, int tick) {
        List<EntityEvent> tickEvents = events.getOrDefault(List.of(avatarId, tick), List.of());
        int x = previous.x() + getStep(tick);
        for (EntityEvent event : tickEvents) {
            x += event instanceof EntityEvent.Pushed push ? push.dx() : 0;
            x += event instanceof EntityEvent.Teleported teleport ? teleport.dx() : 0;
        }
        return new Version(
                avatarId,
                tick + 1,
                findOwnerNodeId(avatarId, tick),
                x,
                ORIGIN,
                previous.groupId(),
                0,
                tick,
                tickEvents);
    }

    private int findOwnerNodeId(int avatarId, int tick) {
        int nodeId = ownerByAvatarAndTick.applyAsInt(avatarId, tick);
        boolean replaced = failovers.stream()
                .anyMatch(failover ->
                        failover.nodeIds.contains(nodeId) && nowMs >= failover.startMs && nowMs < failover.endMs);
        return replaced ? nodeId + NODE_COUNT : nodeId;
    }

    private void deliver(Delivery delivery, Version version) {
        Tier deliveryTier = tier.apply(delivery);
        if (deliveryTier == Tier.SECOND && delivery.tick % 10 != 1) {
            return;
        }
        List<EntityEvent> visibleEvents = version.events().stream()
                .filter(event -> deliveryTier == Tier.FIRST && isVisible(event, delivery))
                .toList();
        Version doctored = doctor.apply(delivery, version.withEvents(visibleEvents));
        if (doctored != null) {
            long timeMs = lastDeliveryMs.merge(
                    delivery.observerId * avatarCount + delivery.subjectId, nowMs + delayMs.apply(delivery), Math::max);
            schedule(timeMs, delivery.observerId, client -> client.receive(doctored, deliveryTier));
        }
    }

    private static boolean isVisible(EntityEvent event, Delivery delivery) {
        return delivery.observerId == delivery.subjectId || !(event instanceof EntityEvent.Private);
    }

    private void reportStatus(int second) {
        for (int index = 0; index < sessionCapacities.length; index++) {
            recorders.getFirst().recordGatewayCapacity(index + 1, sessionCapacities[index]);
        }
        sampledGatewayIds.stream()
                .filter(this::isResponsive)
                .forEach(gatewayId -> recorders
                        .getFirst()
                        .recordGatewayStatus(gatewayId, getBootNonce(gatewayId), second * 0.1, 1 << 20));
        for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
            if (!isResponsive(nodeId) || !sampledByNodeAndSecond.test(nodeId, second)) {
                continue;
            }
            var status = new FakeStatus(nodeId);
            status.bootNonce = getBootNonce(nodeId);
            statusDoctorBySecond.accept(second, status);
            recorders.getFirst().recordServerStatus(status.toWorldStatus(), second * 0.1, 1 << 20);
        }
    }

    private boolean isResponsive(int serverId) {
        return stops.stream()
                .noneMatch(stop -> stop.serverIds.contains(serverId) && nowMs > stop.startMs && nowMs < stop.endMs);
    }

    private long getBootNonce(int serverId) {
        return 1
                + stops.stream()
                        .filter(stop -> stop.killed && stop.serverIds.contains(serverId) && nowMs > stop.startMs)
                        .count();
    }
}
