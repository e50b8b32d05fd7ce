package dev.throng.gateway.view;

import dev.throng.gateway.stream.StreamReply;
import dev.throng.protocol.client.ViewCursor;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Clock;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.RunningClock;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.WorldNotice;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The mirror and the views of one gateway. A region's frame passes from {@link Subscriptions} into the {@link Mirror},
 * the {@link SendScheduler} finds the views that waited for it, and each {@link ClientView} copies encoded entries into
 * its client's frame. Times in this package are milliseconds since the service was created.
 */
public final class ViewService implements Views {
    private final Clock clock;
    private final long originNs;
    private final Subscriptions subscriptions;
    private final ViewContext context;
    /** Creates the service. Its caller must read {@code runningClock} at every poll. */
    public ViewService(NodeEnvironment environment, RunningClock runningClock, Directory directory) {
        clock = environment.clock();
        originNs = clock.nanoTime();
        LongSupplier runningMs = () -> TimeUnit.NANOSECONDS.toMillis(runningClock.nanoTime() - originNs);
        var counters = new ViewCounters();
        var scheduler = new SendScheduler();
        var mirror = new Mirror(scheduler, runningMs);
        var index = new SpatialIndex(mirror);
        subscriptions = new Subscriptions(environment, directory, mirror, scheduler, index, counters);
        var crowd = new CrowdDensity(subscriptions);
        context = new ViewContext(
                environment,
                this::getNowMs,
                runningMs,
                directory,
                mirror,
                new EntityResolver(environment, directory, mirror, subscriptions, counters),
                index,
                new NearestSelector(mirror, index),
                scheduler,
                new EntryPacer(),
                new AreaPlanner(directory, mirror, index, scheduler, subscriptions, crowd),
                crowd,
                counters,
                new ByteWriter());
    }

    /** Throws {@link MalformedMessageException}, and opens nothing, if {@code cursor} is not one of this avatar. */
    @Override
    public View openView(WorldNotice.Attached attached, byte[] cursor, Owner owner) {
        List<ViewCursor.Entry> entries = List.of();
        if (cursor.length > 0) {
            entries = ViewCursor.CODEC.decode(cursor).entries();
            if (entries.getFirst().entityId() != attached.state().avatarId()) {
                throw new MalformedMessageException("cursor starts with entityId=%d, not with avatarId=%d"
                        .formatted(
                                entries.getFirst().entityId(), attached.state().avatarId()));
            }
            context.counters().resumes++;
        }
        return new ClientView(context, attached, entries, owner, getNowMs());
    }

    @Override
    public int findRegionId(long entityId) {
        MirrorEntity entity = context.mirror().findEntity(entityId);
        return entity == null || !entity.isVisible() ? 0 : entity.head.regionId;
    }

    @Override
    public void onNotice(WorldNotice notice) {
        if (notice instanceof WorldNotice.Located located) {
            context.resolver().onLocated(located, getNowMs());
        } else if (notice instanceof WorldNotice.Advertised advertised) {
            for (Advertisement advertisement : advertised.advertisements()) {
                if (advertisement instanceof Advertisement.Shard shard) {
                    subscriptions.onAdvertisement(shard.shardId());
                }
            }
        }
    }

    @Override
    public Map<String, Long> getCounters() {
        Map<String, Long> counters = context.counters().toMap();
        counters.put("views", (long) context.scheduler().getViewCount());
        counters.put("mirrorEntities", (long) context.mirror().getEntityCount());
        counters.put("streamSubscriptions", (long) subscriptions.getCount());
        return counters;
    }

    @Override
    public void onMessage(int senderNodeId, Service service, byte[] message) {
        switch (StreamReply.CODEC.decode(message)) {
            case StreamReply.Update update -> subscriptions.onUpdate(update, getNowMs());
            case StreamReply.History history -> {
                if (isLeader(senderNodeId, history.regionId())) {
                    context.mirror().applyHistory(history);
                }
            }
            case StreamReply.Density density -> {
                if (isLeader(senderNodeId, density.regionId())) {
                    context.crowd().onDensity(density);
                }
            }
        }
    }

    @Override
    public long poll() {
        long nowMs = getNowMs();
        // In this order, the requests that a step causes are sent in the same call.
        long nextMs = context.scheduler().poll(nowMs);
        nextMs = Math.min(nextMs, context.planner().poll(nowMs));
        nextMs = Math.min(nextMs, context.resolver().poll(nowMs));
        nextMs = Math.min(nextMs, subscriptions.poll(nowMs));
        return originNs + TimeUnit.MILLISECONDS.toNanos(nextMs);
    }

    /** A leader that was paused and deposed still answers the requests that waited for it. */
    private boolean isLeader(int nodeId, int regionId) {
        return context.directory().findLeaderNodeId(regionId) == nodeId;
    }

    /** Returns the time, stalls included since staleness counts them. */
    private long getNowMs() {
        return TimeUnit.NANOSECONDS.toMillis(clock.nanoTime() - originNs);
    }
}
