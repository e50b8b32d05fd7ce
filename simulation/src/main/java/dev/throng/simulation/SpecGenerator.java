package dev.throng.simulation;

import dev.throng.client.ClientTransport;
import dev.throng.gateway.GatewayOptions;
import dev.throng.loadtest.scenario.ActionRates;
import dev.throng.loadtest.scenario.Area;
import dev.throng.loadtest.scenario.Fault;
import dev.throng.loadtest.scenario.Population;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.loadtest.scenario.Step;
import dev.throng.protocol.game.Limits;
import dev.throng.replication.ReplicationLimits;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.fault.FaultType;
import dev.throng.simulation.fault.RandomFaults;
import dev.throng.simulation.network.ClientLinks;
import dev.throng.simulation.runtime.Latency;
import dev.throng.world.cluster.ReplicaPlacement;
import dev.throng.world.shard.WorldTiming;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Draws a small cluster, a workload and a mix of faults from a seed. */
public final class SpecGenerator {
    private static final double WORLD_CENTRE_METRES = Scenario.WORLD_SIZE_METRES / 2;
    private static final double JOIN_SECONDS = 3;
    private static final double WARMUP_SECONDS = 8;
    private static final int MAX_GATEWAY_COUNT = 5;
    private static final int TIMED_FAULT_COUNT = 6;
    private static final int TIMED_FAULTS_PER_LONG_ONE = 8;
    private static final List<Fault.Target> TIMED_FAULT_TARGETS =
            List.of(Fault.Target.BUSIEST, Fault.Target.BUSIEST_AND_REPLICA, Fault.Target.RANDOM, Fault.Target.GATEWAY);

    private static final List<Fault.Kind> TIMED_FAULT_KINDS = List.of(Fault.Kind.values());

    /** The latency goal applies again this long after a server became slow. */
    private static final double SLOW_RECOVERY_SECONDS = 5;

    /** The smallest cluster with two initial home shards. */
    private static final int LARGE_NODE_COUNT = 16;

    private static final int SEEDS_PER_LARGE_CLUSTER = 8;
    private static final int SEEDS_PER_LAST_COPY_PROFILE = 8;

    /** These shorten the least merge window from 70 s to between 7 s and 1 s, except in one seed in six. */
    private static final List<Integer> DEMAND_TIME_SPEEDUPS = List.of(1, 10, 20, 35, 70, 70);

    private static final int MIN_ZONE_COUNT = 3;
    private static final List<Integer> ZONE_COUNTS = List.of(0, 0, 0, 3, 3, 4);
    private static final List<Double> LOSS_RATES = List.of(0.0, 0.01, 0.03, 0.1, 0.25);
    private static final List<Integer> MAX_JITTERS_MS = List.of(0, 2, 20, 120);

    private final long seed;
    private final Random random;

    private SpecGenerator(long seed) {
        this.seed = seed;
        random = new Random(new SplittableRandom(seed).nextLong());
    }

    /** Returns the run of {@code seed}. Its workload is one of {@code workloads}, in rotation. */
    public static SimulationSpec generateSpec(long seed, List<Workload> workloads) {
        return generateSpec(seed, workloads, null, null);
    }

    /** As {@link #generateSpec(long, List)}, but with {@code gatewayCount} dedicated gateways and {@code zoneCount} zones unless they are null. */
    public static SimulationSpec generateSpec(
            long seed, List<Workload> workloads, @Nullable Integer gatewayCount, @Nullable Integer zoneCount) {
        Workload workload = workloads.get(Math.floorMod(seed, workloads.size()));
        var generator = new SpecGenerator(seed);
        SimulationSpec spec =
                workload.isTimed() ? generator.drawTimedSpec(workload, gatewayCount) : generator.drawSpec(workload);
        spec = spec.withGatewayCount(
                        gatewayCount != null ? gatewayCount : generator.drawGatewayCount(spec.timingChecked()))
                .withClientLinks(generator.drawClientLinks(spec.timingChecked()))
                .withWorldTiming(generator.drawHomeSplits(spec));
        return applyZones(spec, zoneCount != null ? zoneCount : generator.drawElement(ZONE_COUNTS));
    }

    /** With three or more zones, the last timed fault kills a zone or cuts it off, unless that would leave no gateway. */
    private static SimulationSpec applyZones(SimulationSpec spec, int zoneCount) {
        List<Fault> faults = new ArrayList<>(spec.scenario().faults());
        if (zoneCount >= MIN_ZONE_COUNT && !faults.isEmpty() && spec.cluster().gatewayCount() != 1) {
            Fault last = faults.removeLast();
            Fault.Kind kind = switch (last.action()) {
                case KILL, WIPE, ROLLBACK, RESTART -> Fault.Kind.KILL;
                case POWER_CUT, PAUSE, PARTITION_ONE_WAY -> last.action();
                case PARTITION, CLOCK_SKEW, DRAIN, CUT_LINK, SLOW_CPU, SLOW_NETWORK -> Fault.Kind.PARTITION;
            };
            faults.add(new Fault(last.atSeconds(), kind, Fault.Target.ZONE, 1, last.durationSeconds()));
        }
        return spec.withScenarioFaults(faults).withZoneCount(zoneCount);
    }

    /** Home shards split at the size of a few avatars, in the first seconds or spread over the whole run. */
    private WorldTiming drawHomeSplits(SimulationSpec spec) {
        double maxIntervalTicks = spec.scenario().durationSeconds() * 1_000 / Limits.TICK_MS / 3;
        return spec.cluster().worldTiming().withHomeSplits(random.nextInt(1, 500), random.nextInt(1, (int)
                maxIntervalTicks));
    }

    /** Half of the seeds use UDP. The deadlines do not allow for heavy loss or a blocked path. */
    private ClientLinks drawClientLinks(boolean timingChecked) {
        if (random.nextBoolean()) {
            return ClientLinks.CLEAN_WEBSOCKET;
        }
        if (timingChecked) {
            return new ClientLinks(
                    ClientTransport.UDP,
                    0,
                    random.nextDouble(0.001),
                    random.nextDouble(0.05),
                    TimeUnit.MILLISECONDS.toNanos(1),
                    0);
        }
        return new ClientLinks(
                ClientTransport.UDP,
                TimeUnit.MILLISECONDS.toNanos(random.nextInt(40)),
                drawElement(LOSS_RATES),
                random.nextDouble(0.05),
                TimeUnit.MILLISECONDS.toNanos(drawElement(MAX_JITTERS_MS)),
                random.nextBoolean() ? 0 : TimeUnit.SECONDS.toNanos(random.nextInt(2, 30)));
    }

    /** Half of the seeds use dedicated gateways. Deadlines apply only while one of them survives the faults. */
    private int drawGatewayCount(boolean timingChecked) {
        int minCount = timingChecked ? RandomFaults.TOLERATED_FAILURE_COUNT + 1 : 1;
        return random.nextBoolean() ? 0 : random.nextInt(minCount, MAX_GATEWAY_COUNT + 1);
    }

    private SimulationSpec drawSpec(Workload workload) {
        int nodeCount = random.nextInt(SEEDS_PER_LARGE_CLUSTER) == 0
                ? LARGE_NODE_COUNT
                : random.nextInt(ReplicaPlacement.REPLICA_COUNT, 10);
        int capacity = workload == Workload.OVERLOAD ? random.nextInt(12, 25) : random.nextInt(30, 70);
        var cluster = new ClusterProfile(
                nodeCount,
                0,
                0,
                GatewayOptions.DEFAULTS.sessionCapacity(),
                capacity,
                Latency.ofMicros(random.nextInt(50, 1_000), random.nextInt(20, 1_500)),
                Latency.ofMicros(random.nextInt(200, 5_000), random.nextInt(100, 10_000)),
                TimeUnit.MICROSECONDS.toNanos(random.nextInt(300, 10_000)),
                ReplicationLimits.SMALL,
                WorldTiming.DEFAULT.withDemandTimeSpeedup(drawElement(DEMAND_TIME_SPEEDUPS)));
        int seatCount = nodeCount * capacity;
        Scenario scenario = switch (workload) {
            case SURGE -> drawSurge(capacity);
            case CROSSING -> drawCrossing(capacity);
            case OVERLOAD -> drawOverload(seatCount);
            case TELEPORT -> drawTeleports(seatCount);
            case RECOVERY, ROAMING ->
                throw new IllegalArgumentException("workload=%s needs a timed spec".formatted(workload));
        };
        return new SimulationSpec(
                scenario, cluster, drawFaults(), false, scenario.populations().size() - 1);
    }

    /** Draws faults as a scenario file has them, far enough apart for the promises' deadlines to apply to each. */
    private SimulationSpec drawTimedSpec(Workload workload, @Nullable Integer gatewayCount) {
        List<Fault> faults = new ArrayList<>();
        double at = WARMUP_SECONDS;
        while (faults.size() < TIMED_FAULT_COUNT) {
            Fault fault = drawTimedFault(at, gatewayCount);
            faults.add(fault);
            at = fault.atSeconds()
                    + switch (fault.action()) {
                        case KILL, WIPE, ROLLBACK, POWER_CUT -> fault.durationSeconds() + 11;
                        // A client that does not read holds up a drain for 10 s.
                        case RESTART -> fault.count() * (fault.durationSeconds() + 13);
                        case PAUSE, PARTITION, PARTITION_ONE_WAY, CLOCK_SKEW, DRAIN, CUT_LINK, SLOW_CPU, SLOW_NETWORK ->
                            fault.durationSeconds() + 3;
                    };
        }
        int capacity = random.nextInt(40, 60);
        List<Population> populations =
                workload == Workload.RECOVERY ? drawMarket(capacity, at) : drawRoamers(capacity, at);
        return SimulationSpec.ofScenario(
                new Scenario(Fault.formatName(workload), seed, at, WARMUP_SECONDS, populations, faults),
                random.nextInt(ReplicaPlacement.REPLICA_COUNT, 10),
                capacity);
    }

    private List<Population> drawMarket(int capacity, double durationSeconds) {
        Area market = drawVenue(random.nextDouble(20, 60));
        return List.of(
                drawPopulation(
                        "traders",
                        capacity,
                        market,
                        6,
                        List.of(new Step(JOIN_SECONDS, 1, new Step.Wander(random.nextDouble(1, 5))))),
                drawPopulation(
                        "arrivals",
                        capacity / 2,
                        new Area.Towns(4, 10, 0.5),
                        6,
                        List.of(new Step(
                                WARMUP_SECONDS, durationSeconds - WARMUP_SECONDS, new Step.Teleport(market)))));
    }

    /** A gateway's viewers reach only a part of the area, and a part of each group and the performers are outside that. */
    private List<Population> drawRoamers(int capacity, double durationSeconds) {
        Area area = drawVenue(random.nextDouble(400, 1_200));
        List<Step> steps = new ArrayList<>();
        for (double at = JOIN_SECONDS; at < durationSeconds - 5; at += random.nextDouble(2, 6)) {
            steps.add(new Step(
                    at,
                    4,
                    random.nextInt(3) == 0 ? new Step.Teleport(area) : new Step.Walk(area, random.nextDouble(5, 24))));
        }
        // A moving viewer changes its gateway's cells, which makes a leader look at every entity again.
        List<Step> crowdSteps = random.nextInt(3) == 0 ? List.of(new Step(0, 0, new Step.Idle())) : steps;
        List<Step> leaverSteps = new ArrayList<>(crowdSteps);
        leaverSteps.add(new Step(WARMUP_SECONDS, durationSeconds - WARMUP_SECONDS, new Step.Leave()));
        return List.of(
                scatterMembers(drawPopulation("crowd", capacity, area, 6, crowdSteps), false),
                drawPopulation("runners", 2, area, 2, steps),
                scatterMembers(drawPopulation("leavers", capacity / 2, area, 6, leaverSteps), false),
                scatterMembers(drawPopulation("performers", 2, area, 2, crowdSteps), true));
    }

    private Population scatterMembers(Population population, boolean performer) {
        return new Population(
                population.name(),
                population.count(),
                population.spawn(),
                population.joinStartSeconds(),
                population.joinDurationSeconds(),
                population.groupSizes(),
                population.actionsPerMinute(),
                population.targetZipfExponent(),
                population.voiceFraction(),
                population.reconnectsPerHour(),
                population.slowReaderFraction(),
                random.nextDouble(0.5),
                random.nextDouble(0.2, 0.8),
                performer,
                population.roles(),
                population.steps());
    }

    /** The fault spares one of {@code gatewayCount} dedicated gateways, since no deadline can be met without one. */
    private Fault drawTimedFault(double earliestSeconds, @Nullable Integer gatewayCount) {
        double atSeconds = earliestSeconds + random.nextDouble();
        Fault.Kind kind = drawElement(TIMED_FAULT_KINDS);
        Fault.Target target = drawElement(TIMED_FAULT_TARGETS);
        int count = random.nextInt(1, RandomFaults.TOLERATED_FAILURE_COUNT + 1);
        double durationSeconds = random.nextInt(TIMED_FAULTS_PER_LONG_ONE) == 0
                ? random.nextDouble(20, 26)
                : 0.1 * Math.pow(80, random.nextDouble());
        if (kind == Fault.Kind.SLOW_CPU || kind == Fault.Kind.SLOW_NETWORK) {
            durationSeconds += SLOW_RECOVERY_SECONDS;
        }
        boolean hitsGateways = target == Fault.Target.GATEWAY || target == Fault.Target.RANDOM;
        if (hitsGateways && gatewayCount != null && gatewayCount > 0 && count >= gatewayCount) {
            if (gatewayCount == 1) {
                target = Fault.Target.BUSIEST;
            } else {
                count = gatewayCount - 1;
            }
        }
        return new Fault(atSeconds, kind, target, count, durationSeconds);
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Enables a random subset of the fault types, since a few frequent types reach states that a full mix does not. */
    private RandomFaults.Profile drawFaults() {
        if (random.nextInt(SEEDS_PER_LAST_COPY_PROFILE) == 0) {
            // Partitions, each followed by a loss of other disks, test the restart rule.
            FaultType dataLoss = random.nextBoolean() ? FaultType.WIPE : FaultType.ROLLBACK;
            return new RandomFaults.Profile(
                    List.of(FaultType.PARTITION, FaultType.PARTITION, FaultType.ISOLATION, dataLoss),
                    Scenario.toNanos(0.5),
                    1,
                    0,
                    RandomFaults.TOLERATED_FAILURE_COUNT);
        }
        List<FaultType> types = new ArrayList<>(List.of(FaultType.values()));
        Collections.shuffle(types, random);
        boolean beyondTolerance = random.nextInt(3) == 0;
        if (beyondTolerance) {
            // A corrupt last frame is dropped like a torn write, which is a rollback.
            types.removeAll(List.of(FaultType.ROLLBACK, FaultType.CORRUPTION));
        }
        return new RandomFaults.Profile(
                List.copyOf(types.subList(0, random.nextInt(1, types.size() + 1))),
                Scenario.toNanos(Math.pow(2, random.nextDouble(-2, 3))),
                random.nextBoolean() ? 0 : random.nextDouble(0.2, 1),
                random.nextBoolean() ? 0 : random.nextDouble(0.2),
                beyondTolerance ? ReplicaPlacement.REPLICA_COUNT : RandomFaults.TOLERATED_FAILURE_COUNT);
    }

    private Scenario drawSurge(int capacity) {
        Area towns = new Area.Towns(8, 6, 0.5);
        Area field = drawVenue(random.nextDouble(20, 120));
        List<Step> steps = new ArrayList<>(List.of(
                new Step(4, random.nextDouble(10), new Step.Teleport(field)),
                new Step(5, 5, new Step.Wander(random.nextDouble(1, 10))),
                new Step(25, random.nextDouble(5), new Step.Teleport(towns)),
                new Step(115, random.nextDouble(5), new Step.Teleport(field))));
        steps.add(new Step(10, 100, new Step.Regroup()));
        return createScenario(Workload.SURGE, 145, List.of(drawPopulation("crowd", 3 * capacity / 2, towns, 8, steps)));
    }

    private Scenario drawCrossing(int capacity) {
        Area.Rectangle field = drawVenue(random.nextDouble(15, 80));
        double durationSeconds = 65;
        List<Population> populations = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            List<Step> steps = new ArrayList<>();
            for (double at = JOIN_SECONDS; at < durationSeconds - 5; at += random.nextDouble(1, 6)) {
                steps.add(new Step(at, random.nextDouble(2), drawCommand(field)));
            }
            if (index == 0) {
                steps.add(new Step(10, durationSeconds - 15, new Step.Leave()));
            }
            populations.add(drawPopulation("crowd-" + index, 2 * capacity / 3, field, 12, steps));
        }
        return createScenario(Workload.CROSSING, durationSeconds, populations);
    }

    private Step.Command drawCommand(Area.Rectangle field) {
        double speed = random.nextDouble(5, 24);
        double periodSeconds = random.nextDouble(3, 10);
        double amplitude = speed * periodSeconds / (2 * Math.PI * Math.sqrt(2));
        return switch (random.nextInt(10)) {
            case 0, 1, 2 -> new Step.Oscillate(amplitude, random.nextDouble(-amplitude, amplitude), periodSeconds);
            case 3 -> new Step.Orbit(field.x(), field.y(), speed);
            case 4, 5 -> new Step.Walk(field, speed);
            case 6 -> new Step.Teleport(field);
            case 7 -> new Step.Regroup();
            case 8 -> new Step.Reconnect();
            default -> new Step.Dance();
        };
    }

    private Scenario drawOverload(int seatCount) {
        Area towns = new Area.Towns(12, 10, 0.8);
        Area field = drawVenue(150);
        List<Step> leaverSteps = List.of(new Step(15, 10, new Step.Leave()));
        List<Step> fanSteps = List.of(
                new Step(5, 8, new Step.Teleport(field)),
                new Step(15, 8, new Step.Teleport(towns)),
                new Step(25, 8, new Step.Teleport(field)));
        return createScenario(
                Workload.OVERLOAD,
                55,
                List.of(
                        drawPopulation("leavers", seatCount / 3, field, 6, leaverSteps),
                        drawPopulation("fans", 2 * seatCount / 3, towns, 6, fanSteps)));
    }

    private Scenario drawTeleports(int seatCount) {
        double durationSeconds = 80;
        double periodSeconds = random.nextDouble(0.15, 0.3);
        int avatarCount = seatCount / 4;
        Area towns = new Area.Towns(avatarCount / 3, 2, 0);
        List<Step> steps = new ArrayList<>();
        for (double at = JOIN_SECONDS; at < durationSeconds - 1; at += periodSeconds) {
            steps.add(new Step(at, periodSeconds, new Step.Teleport(towns)));
        }
        return createScenario(
                Workload.TELEPORT,
                durationSeconds,
                List.of(drawPopulation("travellers", avatarCount, towns, 3, steps)));
    }

    /** Returns a square that half of the time lies on the world's centre, where the initial cuts meet. */
    private Area.Rectangle drawVenue(double sideMetres) {
        boolean central = random.nextBoolean();
        return new Area.Rectangle(
                central ? WORLD_CENTRE_METRES : random.nextDouble(1_000, Scenario.WORLD_SIZE_METRES - 1_000),
                central ? WORLD_CENTRE_METRES : random.nextDouble(1_000, Scenario.WORLD_SIZE_METRES - 1_000),
                sideMetres,
                sideMetres);
    }

    private Population drawPopulation(String name, int count, Area spawn, int maxGroupSize, List<Step> steps) {
        var rates = new ActionRates(
                random.nextDouble(20),
                random.nextDouble(10),
                random.nextDouble(5, 60),
                random.nextDouble(5, 60),
                random.nextDouble(1, 12),
                random.nextDouble(1, 6));
        return new Population(
                name,
                count,
                spawn,
                0,
                JOIN_SECONDS,
                List.of(
                        new Population.GroupSize(1, 4),
                        new Population.GroupSize(2, 2),
                        new Population.GroupSize(random.nextInt(2, maxGroupSize + 1), 1)),
                rates,
                random.nextDouble(1.5),
                random.nextDouble(0.03),
                random.nextDouble(60),
                random.nextDouble(0.03),
                false,
                steps.stream()
                        .sorted(Comparator.comparingDouble(Step::atSeconds))
                        .toList());
    }

    private Scenario createScenario(Workload workload, double durationSeconds, List<Population> populations) {
        List<Population> allPopulations = new ArrayList<>(populations);
        allPopulations.add(drawChurnPopulation(populations.getFirst().spawn()));
        return new Scenario(Fault.formatName(workload), seed, durationSeconds, 0, allPopulations, List.of());
    }

    /** Returns single avatars that meet one another at two small venues, and the others in {@code crowdArea}. */
    private Population drawChurnPopulation(Area crowdArea) {
        List<Step> steps = Stream.of(crowdArea, drawVenue(8), drawVenue(8))
                .map(area -> new Step(0, 0, new Step.Teleport(area)))
                .toList();
        return new Population(
                ChurnBot.POPULATION_NAME,
                random.nextInt(3, 9),
                crowdArea,
                0,
                JOIN_SECONDS,
                List.of(new Population.GroupSize(1, 1)),
                ActionRates.NONE,
                0,
                0,
                0,
                0,
                false,
                steps);
    }
}
