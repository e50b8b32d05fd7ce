package dev.throng.simulation.crowd;

import dev.throng.loadtest.bots.GroupPath;
import dev.throng.loadtest.scenario.Plan;
import dev.throng.loadtest.scenario.PlannedGroup;
import dev.throng.loadtest.scenario.PlannedStep;
import dev.throng.loadtest.scenario.Population;
import dev.throng.loadtest.scenario.Step;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.InputRecords;
import dev.throng.protocol.node.PublishedEntity;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.RegionStreams;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.UnretainedStreams;
import dev.throng.protocol.node.WorldNotice;
import dev.throng.simulation.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.HdrHistogram.Histogram;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Plays a scenario's logins, movement, teleports and action rates without clients, gateways or views. It reads the
 * regions' committed frames, and sends each owner the next input of each avatar that moves. All actions are the same.
 */
final class SyntheticCrowd {
    private static final int MIN_LOGIN_REPEAT_TICKS = 5;
    private static final int MAX_LOGIN_REPEAT_TICKS = 40;
    private static final int KEEP_ALIVE_TICKS = 200;
    private static final double MAX_STEP = Limits.MAX_STEP - 1;

    private record Frame(long number, int ownerNodeId, long timeNs) {}

    private static final class Member {
        final Group group;
        final long id;
        final double offsetX;
        final double offsetY;
        int regionId;
        int ownerNodeId;
        int x;
        int y;
        long sequence;
        boolean ended;
        long unappliedSinceNs;
        long landedNs;

        Member(Group group, int index) {
            this.group = group;
            this.id = group.planned.firstAvatarId() + index;
            offsetX = 45 * Math.sqrt(index) * Math.cos(index * 2.4);
            offsetY = 45 * Math.sqrt(index) * Math.sin(index * 2.4);
        }

        Position getPosition(double centreX, double centreY) {
            return new Position(
                    Math.clamp(Math.round(centreX + offsetX), 0, Limits.WORLD_SIZE),
                    Math.clamp(Math.round(centreY + offsetY), 0, Limits.WORLD_SIZE),
                    0);
        }
    }

    private static final class Group {
        final PlannedGroup planned;
        final GroupPath path;
        final List<Member> members = new ArrayList<>();
        int nextStepIndex;
        long nextLoginTick;
        double actionsPerMinute;
        int onlineCount;
        int refusedCount;
        boolean leaving;

        @Nullable
        Position destination;

        long teleportStartNs;
        boolean teleportAccepted;

        Group(PlannedGroup planned, RandomGenerator random) {
            this.planned = planned;
            this.path = new GroupPath(planned.spawn(), random);
        }
    }

    final LongSummaryStatistics loginNs = new LongSummaryStatistics();
    final Histogram loginHistogramNs = new Histogram(2);
    final LongSummaryStatistics teleportNs = new LongSummaryStatistics();
    /** The longest time from sending an input until it was applied. */
    long maxInputDelayNs;

    /** The most avatars that one frame has installed and released. */
    long maxFrameHandoffCount;

    /** The longest time between two frames of each region. */
    final Map<Integer, Long> maxFrameIntervalNsByRegionId = new HashMap<>();

    long handoffCount;
    long teleportedAvatarCount;
    /** Handoffs of avatars within 5 s of their teleport, apart from the one that the teleport itself needed. */
    long secondHopCount;

    long refusedGroupCount;

    /** An avatar sends an input once it is this many centimetres behind its path: every tick at 0, like a dancer. */
    int minStep = 1;

    /** The time for which each login request is in transit to its node. */
    LongSupplier loginDelayNs = () -> 0;

    Action repeatedAction = new Action.Emote(1);

    private final EventLoop loop;
    private final Plan plan;
    private final SplittableRandom random;
    private final List<Group> groups = new ArrayList<>();
    private final List<Member> members = new ArrayList<>();
    private final Int2ObjectHashMap<Frame> latestFrameByRegionId = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<ByteWriter> inputsByRegionId = new Int2ObjectHashMap<>();
    private final List<Long> teleportDurationsNs = new ArrayList<>();
    private long startNs;
    private long tick;

    SyntheticCrowd(EventLoop loop, Plan plan) {
        this.loop = loop;
        this.plan = plan;
        this.random = new SplittableRandom(plan.getScenario().seed());
        for (PlannedGroup planned : plan.getGroups()) {
            var group = new Group(planned, random);
            group.actionsPerMinute = getPopulation(group).actionsPerMinute().getTotal();
            IntStream.range(0, planned.size()).forEach(index -> group.members.add(new Member(group, index)));
            members.addAll(group.members);
            groups.add(group);
        }
    }

    /** Starts the scenario. Inputs are sent in the middle between the ticks of the nodes. */
    void start(WorldCluster cluster) {
        startNs = loop.nanoTime();
        loop.schedulePeriodically(Limits.TICK_NS, () -> runTick(cluster));
    }

    int getRegionId(long avatarId) {
        return members.get((int) avatarId - 1).regionId;
    }

    /** Returns the node that wrote the latest version of each avatar, in the order of their identifiers. */
    List<Integer> listOwnerNodeIds() {
        return members.stream().map(member -> member.ownerNodeId).toList();
    }

    long findTeleportP99Ns() {
        return teleportDurationsNs.stream()
                .sorted()
                .skip(teleportDurationsNs.size() * 99L / 100)
                .findFirst()
                .orElse(0L);
    }

    /** Returns the mean number of regions that own the nearest 100 avatars within 100 m, for a sample of observers. */
    double measureRegionsPerView() {
        List<Member> online =
                members.stream().filter(member -> member.regionId != 0).toList();
        return IntStream.iterate(0, index -> index < online.size(), index -> index + Math.ceilDiv(online.size(), 200))
                .mapToObj(online::get)
                .mapToLong(observer -> online.stream()
                        .filter(member -> Position.isWithin(member.x - observer.x, member.y - observer.y, 10_000))
                        .sorted(Comparator.comparingInt(member -> (member.x - observer.x) * (member.x - observer.x)
                                + (member.y - observer.y) * (member.y - observer.y)))
                        .limit(100)
                        .map(member -> member.regionId)
                        .distinct()
                        .count())
                .average()
                .orElse(0);
    }

    int countInside(Rectangle bounds) {
        return (int) members.stream()
                .filter(member -> member.regionId != 0 && bounds.contains(member.x, member.y))
                .count();
    }

    /** Returns the avatars that stand more than 10 m outside the areas of their owner's node. */
    int countMisplaced(Map<Integer, List<Rectangle>> areaByRegionId) {
        return (int) members.stream()
                .filter(member -> member.regionId != 0
                        && areaByRegionId.getOrDefault(member.regionId, List.of()).stream()
                                .noneMatch(bounds -> bounds.isWithin(member.x, member.y, 1_000)))
                .count();
    }

    /** Returns the groups of which some members were admitted and others refused. */
    long countPartlyRefusedGroups() {
        return groups.stream()
                .filter(group -> group.refusedCount > 0 && group.onlineCount > 0)
                .count();
    }

    long countAdmitted(String populationName) {
        return groups.stream()
                .filter(group -> getPopulation(group).name().equals(populationName))
                .mapToLong(group -> group.onlineCount)
                .sum();
    }

    void onNotice(WorldNotice notice) {
        if (notice instanceof WorldNotice.LoginRefused refused) {
            Member member = members.get((int) refused.avatarId() - 1);
            if (!member.ended && member.regionId == 0) {
                member.ended = true;
                loginNs.accept(loop.nanoTime() - startNs - member.group.planned.joinNs());
                refusedGroupCount += member.group.refusedCount++ == 0 ? 1 : 0;
            }
        }
    }

    RegionStreams createStreams() {
        return new UnretainedStreams((regionId, _) -> (frameNumber, ownerNodeId, changedEntities) ->
                onFrame(regionId, new Frame(frameNumber, ownerNodeId, loop.nanoTime()), changedEntities));
    }

    private Population getPopulation(Group group) {
        return plan.getScenario().populations().get(group.planned.populationIndex());
    }

    /** Every replica publishes each frame; the first counts. */
    private void onFrame(int regionId, Frame frame, Iterable<? extends PublishedEntity> changedEntities) {
        Frame previous = latestFrameByRegionId.get(regionId);
        if (previous != null && frame.number <= previous.number) {
            return;
        }
        latestFrameByRegionId.put(regionId, frame);
        maxFrameIntervalNsByRegionId.merge(regionId, previous == null ? 0 : frame.timeNs - previous.timeNs, Math::max);
        maxFrameHandoffCount = Math.max(
                maxFrameHandoffCount,
                StreamSupport.stream(changedEntities.spliterator(), false)
                        .filter(entity -> entity.arrival() != null || entity.departure() != null)
                        .count());
        changedEntities.forEach(entity -> onChanged(regionId, entity));
    }

    private void onChanged(int regionId, PublishedEntity entity) {
        Member member = members.get((int) entity.id() - 1);
        long nowNs = loop.nanoTime();
        if (entity.lastInputSequence() > member.sequence) {
            maxInputDelayNs =
                    Math.max(maxInputDelayNs, member.unappliedSinceNs == 0 ? 0 : nowNs - member.unappliedSinceNs);
            member.unappliedSinceNs = 0;
        }
        member.ownerNodeId = entity.ownerNodeId();
        member.x = entity.x();
        member.y = entity.y();
        member.sequence = entity.lastInputSequence();
        FrameReference arrival = entity.arrival();
        if (arrival != null && ShardIds.isHome(arrival.shardId())) {
            member.group.onlineCount++;
            loginNs.accept(nowNs - startNs - member.group.planned.joinNs());
            loginHistogramNs.recordValue(Math.max(0, nowNs - startNs - member.group.planned.joinNs()));
        }
        FrameReference departure = entity.departure();
        member.regionId = departure == null ? regionId : ShardIds.isHome(departure.shardId()) ? 0 : departure.shardId();
        member.ended |= member.regionId == 0;
        if (departure != null && member.regionId != 0) {
            handoffCount++;
            secondHopCount += member.landedNs != 0 && nowNs - member.landedNs < TimeUnit.SECONDS.toNanos(5) ? 1 : 0;
        }
        for (EntityEvent event : entity.events()) {
            if (event instanceof EntityEvent.Teleported) {
                teleportedAvatarCount++;
                member.landedNs = nowNs;
            } else if (event instanceof EntityEvent.ActionResult result) {
                onResult(member, result.status());
            }
        }
    }

    private void onResult(Member member, ActionStatus status) {
        Group group = member.group;
        Position destination = group.destination;
        if (destination == null || member != group.members.getFirst()) {
            return;
        }
        boolean arrived =
                Position.isWithin(member.x - destination.x(), member.y - destination.y(), 2 * Limits.MAX_STEP);
        group.teleportAccepted |= status == ActionStatus.PENDING;
        if (status == ActionStatus.REFUSED || (status == ActionStatus.OK && arrived)) {
            teleportNs.accept(loop.nanoTime() - group.teleportStartNs);
            teleportDurationsNs.add(loop.nanoTime() - group.teleportStartNs);
            group.destination = null;
            group.teleportAccepted = false;
            refusedGroupCount += arrived ? 0 : 1;
            if (arrived) {
                group.path.relocate(destination);
            }
        }
    }

    private void runTick(WorldCluster cluster) {
        tick++;
        if (cluster.listRunningNodes().isEmpty()) {
            return;
        }

        for (Group group : groups) {
            if (group.planned.joinNs() <= tick * Limits.TICK_NS && group.refusedCount < group.members.size()) {
                advanceGroup(cluster, group);
            }
        }
        inputsByRegionId.forEach((regionId, inputs) -> {
            if (inputs.size() > 0) {
                Frame latest = latestFrameByRegionId.get((int) regionId);
                cluster.findRunningNode(latest == null ? 1 : Math.max(1, latest.ownerNodeId))
                        .sendRequest(new GatewayRequest.Inputs(regionId, inputs.toByteArray()));
                inputs.clear();
            }
        });
    }

    private void advanceGroup(WorldCluster cluster, Group group) {
        group.path.advance(tick);
        List<PlannedStep> steps = group.planned.steps();
        while (group.nextStepIndex < steps.size()
                && steps.get(group.nextStepIndex).startNs() <= tick * Limits.TICK_NS) {
            takeStep(group, steps.get(group.nextStepIndex++));
        }
        boolean loginDue = tick >= group.nextLoginTick;
        if (loginDue) {
            // A gateway repeats a login after a third of its age.
            long ageTicks = tick - Math.ceilDiv(group.planned.joinNs(), Limits.TICK_NS);
            group.nextLoginTick = tick + Math.clamp(ageTicks / 3, MIN_LOGIN_REPEAT_TICKS, MAX_LOGIN_REPEAT_TICKS);
        }
        for (Member member : group.members) {
            if (member.regionId != 0) {
                sendInput(member);
            } else if (!member.ended && loginDue) {
                var identity = new Identity(member.id, getPopulation(group).performer(), group.planned.createParty());
                Position spawn = member.getPosition(group.path.getX(), group.path.getY());
                WorldCluster.Node node = cluster.findRunningNode(member.id);
                var login = new GatewayRequest.Login(
                        node.getWorld().getDirectory().getHomeMap().findShardId(member.id),
                        identity,
                        member.id,
                        spawn,
                        TimeUnit.NANOSECONDS.toMillis(tick * Limits.TICK_NS - group.planned.joinNs()),
                        false);
                long delayNs = loginDelayNs.getAsLong();
                if (delayNs == 0) {
                    node.repeatLogin(login);
                } else {
                    loop.scheduleAfter(delayNs, () -> node.repeatLogin(login));
                }
            }
        }
    }

    private void takeStep(Group group, PlannedStep planned) {
        switch (planned.step().command()) {
            case Step.Movement movement ->
                group.path.startMovement(movement, planned.step().atSeconds(), planned.destination());
            case Step.Teleport _ -> {
                if (group.destination == null) {
                    group.destination = planned.destination();
                    group.teleportStartNs = loop.nanoTime();
                    group.path.resumeStationary();
                }
            }
            case Step.SetRates setRates ->
                group.actionsPerMinute = setRates.actionsPerMinute().getTotal();
            case Step.Leave _ -> group.leaving = true;
            case Step.Reconnect _, Step.Regroup _ -> {}
        }
    }

    private void sendInput(Member member) {
        Group group = member.group;
        double dx = Math.clamp(group.path.getX() + member.offsetX, 0, Limits.WORLD_SIZE) - member.x;
        double dy = Math.clamp(group.path.getY() + member.offsetY, 0, Limits.WORLD_SIZE) - member.y;
        double factor = Math.min(1, MAX_STEP / Math.max(1, Math.sqrt(dx * dx + dy * dy)));
        Action action = chooseAction(member);
        if (action != null
                || Math.max(Math.abs(dx), Math.abs(dy)) >= minStep
                || (tick + member.id) % KEEP_ALIVE_TICKS == 0) {
            var input = new Input((int) (dx * factor), (int) (dy * factor), 0, 0, action);
            ByteWriter inputs = inputsByRegionId.computeIfAbsent(member.regionId, (int _) -> new ByteWriter());
            InputRecords.write(inputs, member.id, 0, member.sequence + 1, input, 0);
            member.unappliedSinceNs = member.unappliedSinceNs == 0 ? loop.nanoTime() : member.unappliedSinceNs;
        } else {
            member.unappliedSinceNs = 0;
        }
    }

    private @Nullable Action chooseAction(Member member) {
        Group group = member.group;
        if (group.leaving) {
            return new Action.Logout();
        }
        if (group.destination != null && member == group.members.getFirst()) {
            boolean due = !group.teleportAccepted && group.onlineCount == group.members.size();
            return due ? new Action.Teleport(group.destination, true) : null;
        }
        return random.nextDouble() < group.actionsPerMinute * Limits.TICK_MS / 60_000 ? repeatedAction : null;
    }
}
