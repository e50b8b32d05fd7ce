package dev.throng.gateway.stream;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.PublishedEntity;
import dev.throng.protocol.node.RegionStreams;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.ListIterator;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/** The stream of one region replica: it retains every frame, and serves gateways while the replica leads. */
final class RegionStream implements RegionStreams.Stream {
    /** The reported age of a frame that the replica did not publish as leader. It does not know when that was committed. */
    private static final long INHERITED_FRAME_AGE_NS = TimeUnit.SECONDS.toNanos(1);

    /** A leader that stalls for longer after a tick may have been replaced, so its frame is not dated later. */
    private static final long MAX_PUBLISH_DELAY_NS = 2 * Limits.TICK_NS;

    /** A resume may follow an absence of 5 s. */
    private static final int EXPORTED_FRAME_COUNT = 130;

    /** A gateway that lacks more frames gets a keyframe, and fetches only the frames that its views need. */
    private static final int MAX_CATCH_UP_FRAME_COUNT = 40;

    /**
     * A keyframe comes with this many whole frames before it, unless it has no entity, and so does an entity that a view was following. A client lacks the
     * versions of a failover, a migration or a handoff, and fetching them would take a further round trip.
     */
    private static final int HISTORY_FRAME_COUNT = 10;

    private static final int MAX_REPLY_FRAME_BYTES = 512 << 10;

    /** The I/O thread sends the first updates of a tick while the others are being cut. */
    private static final int UPDATES_PER_FLUSH = 8;

    private static final byte[] NO_BYTES = {};

    private final int regionId;
    private final Collection<? extends PublishedEntity> entities;
    private final StreamPublisher publisher;
    private final FrameLog log = new FrameLog();
    private final Subscribers subscribers = new Subscribers();
    private final Int2IntCounterMap subscriberCountsByBlock = new Int2IntCounterMap(0);
    private SlotTable slots = new SlotTable(0);

    /** It exists from the first subscriber on, while the replica leads. */
    private @Nullable CellTracker tracker;

    private boolean leader;
    private long frameNumber;
    private long publishTimeNs;
    private long firstLedFrameNumber;

    RegionStream(int regionId, Collection<? extends PublishedEntity> entities, StreamPublisher publisher) {
        this.regionId = regionId;
        this.entities = entities;
        this.publisher = publisher;
    }

    @Override
    public void publishFrame(
            long newFrameNumber, int ownerNodeId, Iterable<? extends PublishedEntity> changedEntities) {
        frameNumber = newFrameNumber;
        publishTimeNs = Math.min(publisher.nanoTime(), publisher.getTickTimeNs() + MAX_PUBLISH_DELAY_NS);
        byte[] bytes = publisher.encoder.encodeFrame(frameNumber, changedEntities, slots);
        var frame = new RegionFrame(regionId, slots.layoutId, publishTimeNs, leader, null, bytes);
        log.appendFrame(frame, publisher.runningClock.nanoTime());
        if (tracker != null) {
            sendTicks(frame, tracker);
        }
        for (int index = 0; index < frame.departureCount; index++) {
            slots.releaseSlot(frame.getDepartureSlot(index));
        }
    }

    @Override
    public int countSubscribers(int x, int y) {
        return subscriberCountsByBlock.get(CellSet.getBlock(CellSet.findCell(PackedPosition.pack(x, y, 0))));
    }

    @Override
    public void setLeader(boolean isLeader) {
        leader = isLeader;
        if (isLeader) {
            publishTimeNs = publisher.nanoTime() - INHERITED_FRAME_AGE_NS;
            firstLedFrameNumber = frameNumber + 1;
        } else {
            removeSubscribers();
        }
    }

    @Override
    public List<byte[]> exportFrames() {
        List<byte[]> chunks = new ArrayList<>(slots.exportLayout(entities));
        chunks.addAll(log.listEncodedFrames(frameNumber - EXPORTED_FRAME_COUNT + 1, frameNumber));
        return chunks;
    }

    @Override
    public void importFrames(long snapshotFrameNumber, List<byte[]> chunks) {
        frameNumber = snapshotFrameNumber;
        removeSubscribers();
        log.clear();
        ListIterator<byte[]> remainingChunks = chunks.listIterator();
        slots = chunks.isEmpty()
                ? SlotTable.createLayout(frameNumber, entities)
                : SlotTable.importLayout(remainingChunks, entities);
        long runningNs = publisher.runningClock.nanoTime();
        for (int index = remainingChunks.nextIndex(); index < chunks.size(); index++) {
            // A snapshot has no times, so each frame gets the latest that is possible.
            long timeNs = publisher.nanoTime() - (chunks.size() - 1 - index) * Limits.TICK_NS;
            log.appendFrame(
                    new RegionFrame(regionId, slots.layoutId, timeNs, false, null, chunks.get(index)), runningNs);
        }
    }

    @Override
    public void close() {
        publisher.removeStream(regionId, this);
    }

    void onRequest(int nodeId, StreamRequest request) {
        if (!leader) {
            return;
        }
        switch (request) {
            case StreamRequest.Subscribe subscribe -> onSubscribe(nodeId, subscribe);
            case StreamRequest.Unsubscribe _ -> subscribers.remove(nodeId);
            case StreamRequest.Fetch fetch -> sendHistory(nodeId, fetch.firstFrameNumber(), fetch.lastFrameNumber());
        }
    }

    void expireState(long runningNs) {
        long leaseNs = TimeUnit.MILLISECONDS.toNanos(StreamRequest.LEASE_MS);
        subscribers.removeIf(subscriber -> runningNs - subscriber.renewedNs > leaseNs);
        subscribers.sortForSending();
        subscriberCountsByBlock.clear();
        subscribers
                .getAll()
                .forEach(subscriber ->
                        subscriber.getCells().forEachCoveredBlock(subscriberCountsByBlock::incrementAndGet));
        if (entities.isEmpty()) {
            log.expireFrames(runningNs);
        }
    }

    private void sendHistory(int nodeId, long firstFrameNumber, long lastFrameNumber) {
        publisher.sendReply(
                nodeId,
                new StreamReply.History(
                        regionId,
                        slots.layoutId,
                        frameNumber - log.size() + 1,
                        log.listNewestFrames(
                                firstFrameNumber, lastFrameNumber, MAX_REPLY_FRAME_BYTES, frame -> frame.bytes)));
    }

    private void removeSubscribers() {
        subscribers.clear();
        tracker = null;
    }

    private void sendTicks(RegionFrame frame, CellTracker cells) {
        byte[] crowdChanges = cells.applyFrame(frame, publisher.encoder);
        for (int slot = -1; (slot = cells.movedSlots.nextSetBit(slot + 1)) >= 0; ) {
            for (Subscriber subscriber : subscribers.listNearCell(cells.getCell(slot))) {
                subscriber.addSlotIfMatching(slot);
            }
        }
        int sentCount = 0;
        for (Subscriber subscriber : subscribers.getAll()) {
            sendTick(subscriber, frame, crowdChanges);
            if (sentCount++ % UPDATES_PER_FLUSH == 0) {
                publisher.flushReplies();
            }
        }
        publisher.flushReplies();
        subscribers.getAll().forEach(subscriber -> subscriber.reviewSlotsIfDue(frameNumber));
    }

    private void sendTick(Subscriber subscriber, RegionFrame frame, byte[] crowdChanges) {
        subscriber.updateCoveredSlots(frame, publisher.encoder);
        byte[] states = subscriber.takeStates(frameNumber);
        var part = new StreamReply.TimedFrame(publishTimeNs, publisher.cutter.cutFrame(frame, subscriber.coveredSlots));
        publisher.sendReply(
                subscriber.nodeId,
                new StreamReply.Tick(
                        regionId,
                        slots.layoutId,
                        subscriber.crowdOnly,
                        createUpdate(subscriber, StreamReply.Kind.NEXT, List.of(part), states, crowdChanges)));
    }

    private void onSubscribe(int nodeId, StreamRequest.Subscribe request) {
        Subscriber subscriber = subscribers.find(nodeId);
        StreamReply.Update update;
        if (subscriber != null && subscriber.attemptId == request.attemptId()) {
            subscriber.renewedNs = publisher.runningClock.nanoTime();
            subscribers.setFilter(subscriber, request, log);
            long firstFrameNumber = Math.max(frameNumber - HISTORY_FRAME_COUNT, subscriber.historyFrameNumber) + 1;
            if (request.historyRequested()
                    && firstFrameNumber <= frameNumber
                    && subscriber.hasAddedUncoveredEntity(firstFrameNumber)) {
                subscriber.historyFrameNumber = frameNumber;
                sendHistory(nodeId, firstFrameNumber, frameNumber);
            }
            update = createUpdate(
                    subscriber, StreamReply.Kind.NEXT, List.of(), subscriber.takeStates(frameNumber), NO_BYTES);
        } else if (request.layoutId() == slots.layoutId && request.frameNumber() > frameNumber) {
            // The gateway repeats its request until this replica has applied that frame.
            return;
        } else {
            update = startAttempt(nodeId, request);
        }
        publisher.sendReply(
                nodeId,
                new StreamReply.Subscribed(
                        regionId, slots.layoutId, request.requestTimeNs(), publisher.nanoTime(), update));
    }

    private StreamReply.Update startAttempt(int nodeId, StreamRequest.Subscribe request) {
        long missingCount = frameNumber - request.frameNumber();
        if (request.frameNumber() >= 0
                && request.layoutId() == slots.layoutId
                && missingCount <= Math.min(log.size(), MAX_CATCH_UP_FRAME_COUNT)) {
            StreamReply.Update update = addSubscriber(nodeId, request, StreamReply.Kind.CATCH_UP, missingCount);
            if (update.frames().size() == missingCount) {
                return update;
            }
        }
        return addSubscriber(nodeId, request, StreamReply.Kind.KEYFRAME, HISTORY_FRAME_COUNT);
    }

    /** Returns the subscriber's first update, with up to {@code frameCount} of the newest frames. */
    private StreamReply.Update addSubscriber(
            int nodeId, StreamRequest.Subscribe request, StreamReply.Kind kind, long frameCount) {
        tracker = tracker == null
                ? new CellTracker(slots, log.listFrames(frameNumber - CellTracker.RECENT_FRAME_COUNT + 1, frameNumber))
                : tracker;
        byte[] crowdChanges = tracker.encodeCrowd(publisher.nanoTime());
        boolean keyframe = kind == StreamReply.Kind.KEYFRAME;
        BitSet coveredSlots = keyframe ? new BitSet() : BitSet.valueOf(request.coveredSlots());
        // An attempt whose lease has expired starts again, and its updates must not seem to continue the earlier ones.
        var subscriber =
                new Subscriber(nodeId, request.attemptId(), publisher.createSequence(), coveredSlots, slots, tracker);
        subscribers.add(subscriber);
        subscriber.renewedNs = publisher.runningClock.nanoTime();
        subscribers.setFilter(subscriber, request, log);
        byte[] states = subscriber.takeStates(frameNumber);
        List<StreamReply.TimedFrame> frames = log.listNewestFrames(
                frameNumber - (keyframe && states.length == 0 ? 0 : frameCount) + 1,
                frameNumber,
                MAX_REPLY_FRAME_BYTES,
                frame -> keyframe ? frame.bytes : publisher.cutter.cutFrame(frame, coveredSlots));
        subscriber.historyFrameNumber = keyframe && !frames.isEmpty() ? frameNumber : 0;
        return createUpdate(subscriber, kind, frames, states, crowdChanges);
    }

    private StreamReply.Update createUpdate(
            Subscriber subscriber,
            StreamReply.Kind kind,
            List<StreamReply.TimedFrame> frames,
            byte[] states,
            byte[] crowdChanges) {
        return new StreamReply.Update(
                subscriber.attemptId,
                subscriber.takeSequence(),
                kind,
                new StreamReply.Timing(publisher.getTickTimeNs(), publishTimeNs, firstLedFrameNumber),
                frameNumber,
                subscriber.takeToggles(),
                subscriber.getConfirmedVersion(),
                frames,
                states,
                crowdChanges);
    }
}
