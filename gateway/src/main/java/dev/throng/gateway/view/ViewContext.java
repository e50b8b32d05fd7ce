package dev.throng.gateway.view;

import dev.throng.gateway.metrics.Counters;
import dev.throng.gateway.mirror.DemandCollector;
import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.mirror.EntityTable;
import dev.throng.gateway.mirror.HistoryReader;
import dev.throng.gateway.mirror.Mirror;
import dev.throng.protocol.codec.BitWriter;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.node.RunningClock;
import dev.throng.protocol.telemetry.EventSampler;
import dev.throng.protocol.telemetry.StageRecorder;
import java.util.random.RandomGenerator;

/** What the views of one session thread share. The writers and the snapshots are scratch memory. */
final class ViewContext {
    final Mirror mirror;
    final EntityTable table;
    final DemandCollector demand;
    final HistoryReader history;
    final SendScheduler scheduler;
    final ObservedRegions regions;
    final RandomGenerator random;
    final RunningClock runningClock;
    final Counters counters;
    final StageRecorder stages;
    final RegionObservers observers = new RegionObservers(this);
    final EventSampler frameSampler = new EventSampler();
    final NearestSelector selector = new NearestSelector();
    final SecondTierSchedule.Phase secondTierPhase = new SecondTierSchedule.Phase();
    final EntryPacer pacer = new EntryPacer();
    final CrowdSummaries summaries = new CrowdSummaries();
    final ByteWriter writer = new ByteWriter();
    final BitWriter bits = new BitWriter(writer);
    final EntryWriter entries;
    final RecentStepWriter recentSteps = new RecentStepWriter(this);
    final CatchUpCache catchUps = new CatchUpCache(this);
    final StateEncoder states = new StateEncoder(bits);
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
        stages = mirror.getStages().createChild();
        table = mirror.table;
        entries = new EntryWriter(table, bits);
        history = new HistoryReader(mirror, demand);
        scheduler = new SendScheduler();
        regions = new ObservedRegions(mirror, demand, observers);
    }
}
