package dev.throng.gateway.view;

import dev.throng.gateway.metrics.Counters;
import dev.throng.gateway.mirror.DemandCollector;
import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.mirror.EntityTable;
import dev.throng.gateway.mirror.HistoryReader;
import dev.throng.gateway.mirror.Mirror;
import dev.throng.protocol.node.RunningClock;
import java.util.random.RandomGenerator;

/** What the views of one session thread share. The frame and the snapshots are scratch memory. */
final class ViewContext {
    final Mirror mirror;
    final EntityTable table;
    final DemandCollector demand;
    final HistoryReader history;
    final ObservedRegions regions;
    final RandomGenerator random;
    final RunningClock runningClock;
    final Counters counters;

    final FrameBuffer frame = new FrameBuffer();
    final FirstTierEncoder firstTierEncoder;
    final SecondTiers secondTiers;
    final CatchUpCache catchUps;
    final FrameSender sender;
    final SendScheduler scheduler = new SendScheduler();
    final OwnAvatarTable ownAvatars = new OwnAvatarTable();
    final NearestSelector selector = new NearestSelector();
    final EntryPacer pacer = new EntryPacer();
    final CrowdSummaries summaries = new CrowdSummaries();
    final EntitySnapshot snapshot = new EntitySnapshot();
    final EntitySnapshot ownSnapshot = new EntitySnapshot();

    /** When the thread last noticed a pause of the process or a forward step of its clock. */
    long stallEndMs = Mirror.NEVER_MS;

    ViewContext(
            Mirror mirror,
            DemandCollector demand,
            RandomGenerator random,
            RunningClock runningClock,
            Counters counters) {
        this.mirror = mirror;
        this.demand = demand;
        this.random = random;
        this.runningClock = runningClock;
        this.counters = counters;
        table = mirror.table;
        history = new HistoryReader(mirror, demand);
        regions = new ObservedRegions(mirror, demand);
        firstTierEncoder = new FirstTierEncoder(table, frame);
        secondTiers = new SecondTiers(table, frame);
        catchUps = new CatchUpCache(history, frame);
        sender = new FrameSender(mirror, frame, counters);
    }
}
