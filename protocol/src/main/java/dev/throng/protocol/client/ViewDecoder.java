package dev.throng.protocol.client;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Applies a gateway's view frames to the client's copy of the world. One instance serves a session on one thread. The
 * listener may read from the decoder, but must not decode, reset or export a cursor within a call.
 */
public final class ViewDecoder {
    /** The longest result of {@link #exportCursor}. */
    public static final int MAX_CURSOR_BYTES = 32 << 10;

    /** The promised 250 ms, less an allowance for the network's least delay and for a late timer. */
    private static final long STALENESS_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final int MAX_CROWD_COLUMN_COUNT = 64;
    private static final byte[] NO_BYTES = {};

    private final long ownAvatarId;
    private final ViewListener listener;
    private final ByteReader reader = new ByteReader(NO_BYTES);
    private final Long2ObjectHashMap<DecodedEntity> entities = new Long2ObjectHashMap<>(8, 0.65f, false);
    private final List<List<DecodedEntity>> lists = Stream.<List<DecodedEntity>>generate(ArrayList::new)
            .limit(1 + ViewFormat.SECOND_TIER_LIST_COUNT)
            .toList();
    private final List<DecodedEntity> firstTier = lists.get(ViewFormat.FIRST_TIER_LIST);
    private final DepartedVersions departedVersions = new DepartedVersions();
    private final SenderClock gatewayClock = new SenderClock();
    /** The local time as of which every first-tier entity without a mark is current. */
    private long freshNs;

    private boolean timedOut;

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private long prefetchChecksum;

    public ViewDecoder(long ownAvatarId, ViewListener listener) {
        this.ownAvatarId = ownAvatarId;
        this.listener = listener;
    }

    /** Applies one WebSocket message, including its leading byte 0. Throws {@link MalformedMessageException}. */
    public void decodeFrame(byte[] bytes, int offset, int length, long nowNs) {
        checkStaleness(nowNs);
        reader.wrap(bytes, offset, length);
        reader.readBounded(ViewFormat.MESSAGE_TYPE);
        int ageMs = reader.readUnsignedByte();
        long sendTimeMs = reader.readVarint();
        while (reader.hasRemaining()) {
            decodeCommand(reader.readUnsignedByte(), nowNs);
        }
        long sendTimeNs = gatewayClock.convertToLocalNs(sendTimeMs, nowNs);
        if (ageMs != ViewFormat.UNKNOWN_AGE && gatewayClock.isSettled(nowNs)) {
            freshNs = sendTimeNs - TimeUnit.MILLISECONDS.toNanos(ageMs);
            checkStaleness(nowNs);
        }
        listener.onFrameEnd();
    }

    /** Marks the first tier stale if no current frame arrived recently, and returns when to call it again. */
    public long checkStaleness(long nowNs) {
        boolean expired = !firstTier.isEmpty() && nowNs - freshNs >= STALENESS_TIMEOUT_NS;
        if (expired != timedOut) {
            timedOut = expired;
            firstTier.forEach(entity -> updateStale(entity.getVisible()));
        }
        long nextTickNs = nowNs + Limits.TICK_NS;
        return expired || firstTier.isEmpty() ? nextTickNs : Math.min(nextTickNs, freshNs + STALENESS_TIMEOUT_NS);
    }

    /** Returns the resume cursor, empty before the first entry. Decode only the resumed view's frames afterwards. */
    public byte[] exportCursor() {
        if (firstTier.isEmpty()) {
            return NO_BYTES;
        }
        List<ViewCursor.Entry> entries = firstTier.stream()
                .map(DecodedEntity::getVisible)
                .map(entity -> new ViewCursor.Entry(entity.id, entity.version, entity.regionId(), entity.markedStale))
                .toList();
        return ViewCursor.CODEC.encode(new ViewCursor(ViewFormat.VERSION, entries));
    }

    /** Drops every entity and calls {@link ViewListener#onViewReset}. */
    public void reset() {
        entities.values().forEach(entity -> departedVersions.putVersion(entity.id, entity.version));
        entities.clear();
        lists.forEach(List::clear);
        timedOut = false;
        listener.onViewReset();
    }

    public @Nullable EntityView findEntity(long entityId) {
        return entities.get(entityId);
    }

    public Collection<? extends EntityView> getEntities() {
        return Collections.unmodifiableCollection(entities.values());
    }

    private void decodeCommand(int command, long nowNs) {
        switch (command) {
            case ViewFormat.START -> decodeStart(nowNs);
            case ViewFormat.ENTER -> decodeEnter(nowNs);
            case ViewFormat.LEAVE ->
                dropEntity(removeEntry(lists.get(readListIndex())).getVisible());
            case ViewFormat.PROMOTE -> decodePromote();
            case ViewFormat.DEMOTE -> decodeDemote();
            case ViewFormat.MARK_STALE, ViewFormat.MARK_FRESH -> decodeMark(command == ViewFormat.MARK_STALE);
            case ViewFormat.UPDATE -> decodeUpdate(readListIndex());
            case ViewFormat.CROWD -> decodeCrowd();
            case ViewFormat.END_RESUME ->
                entities.values().stream()
                        .filter(entity -> entity.detached)
                        .toList()
                        .forEach(this::dropEntity);
            default -> throw new MalformedMessageException("unknown view command=%d".formatted(command));
        }
    }

    private void decodeStart(long nowNs) {
        int formatVersion = reader.readUnsignedByte();
        if (formatVersion != ViewFormat.VERSION) {
            throw new MalformedMessageException(
                    "view formatVersion=%d is not the supported %d".formatted(formatVersion, ViewFormat.VERSION));
        }
        boolean resumed = reader.readBounded(1) == 1;
        if (!resumed && !entities.isEmpty()) {
            reset();
        }
        gatewayClock.restart(nowNs);
        firstTier.replaceAll(DecodedEntity::getVisible);
        for (List<DecodedEntity> list : lists.subList(1, lists.size())) {
            list.forEach(entity -> entity.getVisible().detached = true);
            list.clear();
        }
    }

    private void decodeEnter(long nowNs) {
        int listIndex = readListIndex();
        boolean isFirstTier = listIndex == ViewFormat.FIRST_TIER_LIST;
        List<DecodedEntity> list = lists.get(listIndex);
        long entityId = reader.readVarint();
        DecodedEntity known = entities.get(entityId);
        boolean own = entityId == ownAvatarId;
        if (entityId < 1
                || entityId > Ids.MAX_ID
                || (known != null && !known.detached)
                || own != firstTier.isEmpty()
                || (own && !isFirstTier)) {
            throw new MalformedMessageException("entityId=%d cannot enter list=%d".formatted(entityId, listIndex));
        }
        if (known != null) {
            known.detached = false;
            long previousVersion = known.version;
            list.add(readSnapshotOf(known));
            if (isFirstTier) {
                changeTier(known, true);
            } else if (known.version > previousVersion) {
                listener.onUpdate(known, List.of());
            }
            return;
        }
        if (own) {
            freshNs = gatewayClock.isSettled(nowNs) ? nowNs : freshNs;
            timedOut = nowNs - freshNs >= STALENESS_TIMEOUT_NS;
        }
        var entity = new DecodedEntity(entityId);
        entity.readSnapshot(reader.readVarint(), reader);
        entity.firstTier = isFirstTier;
        entity.stale = isFirstTier && timedOut;
        entity.hidden = true;
        list.add(entity);
        revealIfCurrent(entity);
        if (own) {
            listener.onAcknowledged(entity, reader.readVarint());
        }
    }

    private void revealIfCurrent(DecodedEntity entity) {
        if (entity.id == ownAvatarId || entity.version >= departedVersions.getVersion(entity.id)) {
            entity.hidden = false;
            if (entities.put(entity.id, entity) != null) {
                throw new MalformedMessageException("entityId=%d is in two lists".formatted(entity.id));
            }
            listener.onEnter(entity);
        }
    }

    /** Applies a snapshot and returns the list entry: {@code visible}, or its shadow if the snapshot is older. */
    private DecodedEntity readSnapshotOf(DecodedEntity visible) {
        long version = reader.readVarint();
        DecodedEntity entry = visible;
        if (version < visible.version) {
            entry = new DecodedEntity(visible.id);
            entry.shadowed = visible;
        }
        entry.readSnapshot(version, reader);
        return entry;
    }

    private void decodePromote() {
        DecodedEntity visible = removeEntry(readSecondTierList()).getVisible();
        firstTier.add(readSnapshotOf(visible));
        changeTier(visible, true);
    }

    private void decodeDemote() {
        List<DecodedEntity> target = readSecondTierList();
        DecodedEntity entry = removeEntry(firstTier);
        target.add(entry);
        changeTier(entry.getVisible(), false);
    }

    private void decodeMark(boolean stale) {
        DecodedEntity visible = firstTier.get(readIndex(firstTier)).getVisible();
        visible.markedStale = stale;
        updateStale(visible);
    }

    private void decodeUpdate(int listIndex) {
        List<DecodedEntity> list = lists.get(listIndex);
        boolean isFirstTier = listIndex == ViewFormat.FIRST_TIER_LIST;
        prefetchEntities(list);
        for (int index = 0, size = list.size(); index < size; index++) {
            int header = reader.readUnsignedByte();
            if (header == ViewFormat.UNCHANGED) {
                continue;
            }
            if (!isFirstTier) {
                decodeSecondTierEntry(list, index, header);
            } else if (header != ViewFormat.RUN) {
                decodeVersion(index, header);
            } else {
                for (int remaining = reader.readLength(); remaining > 0; remaining--) {
                    decodeVersion(index, reader.readUnsignedByte());
                }
            }
        }
    }

    /** Loads the entities in a loop without branches, so that their cache misses overlap; see the views journal. */
    private void prefetchEntities(List<DecodedEntity> list) {
        long checksum = 0;
        for (int index = 0, size = list.size(); index < size; index++) {
            DecodedEntity entity = list.get(index);
            checksum += entity.version + (entity.shadowed == null ? 0 : 1);
        }
        prefetchChecksum = checksum;
    }

    private void decodeVersion(int index, int firstHeader) {
        DecodedEntity entry = firstTier.get(index);
        List<EntityEvent> events = firstHeader == ViewFormat.EVENT ? new ArrayList<>(2) : List.of();
        int header = firstHeader;
        for (; header == ViewFormat.EVENT; header = reader.readUnsignedByte()) {
            EntityEvent event = EntityEvent.CODEC.read(reader);
            if (event instanceof EntityEvent.CustomStateChanged changed) {
                entry.customState = changed.state();
            }
            events.add(event);
        }
        entry.readNextVersion(header, reader);
        reportUpdate(firstTier, index, entry, events);
        if (index == 0) {
            listener.onAcknowledged(entry, reader.readVarint());
        }
    }

    private void decodeSecondTierEntry(List<DecodedEntity> list, int index, int header) {
        DecodedEntity entry = list.get(index);
        if (header >= ViewFormat.SAMPLE) {
            entry.readSample(header, reader);
        } else if (header == ViewFormat.SNAPSHOT) {
            entry.readSnapshot(reader.readVarint(), reader);
        } else {
            throw new MalformedMessageException("unknown second-tier header=%d".formatted(header));
        }
        reportUpdate(list, index, entry, List.of());
    }

    private void reportUpdate(List<DecodedEntity> list, int index, DecodedEntity entry, List<EntityEvent> events) {
        DecodedEntity shadowed = entry.shadowed;
        if (entry.hidden) {
            revealIfCurrent(entry);
        } else if (shadowed == null) {
            listener.onUpdate(entry, events);
        } else if (entry.version >= shadowed.version) {
            list.set(index, shadowed);
            if (entry.version > shadowed.version) {
                shadowed.copyVersionFrom(entry);
                listener.onUpdate(shadowed, events);
            }
        }
    }

    private void decodeCrowd() {
        int minX = reader.readSignedInt();
        int minY = reader.readSignedInt();
        int cellSize = reader.readBounded(Limits.WORLD_SIZE);
        int columnCount = reader.readBounded(MAX_CROWD_COLUMN_COUNT);
        var counts = new int[columnCount * columnCount];
        int index = 0;
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            index += reader.readBounded(counts.length - 1 - index);
            counts[index++] = reader.readBounded(Integer.MAX_VALUE);
        }
        listener.onCrowdSummary(new CrowdSummary(minX, minY, cellSize, columnCount, counts));
    }

    private int readListIndex() {
        return reader.readBounded(ViewFormat.SECOND_TIER_LIST_COUNT);
    }

    private List<DecodedEntity> readSecondTierList() {
        int listIndex = readListIndex();
        if (listIndex == ViewFormat.FIRST_TIER_LIST || firstTier.isEmpty()) {
            throw new MalformedMessageException("a tier change needs the own avatar and a second-tier list");
        }
        return lists.get(listIndex);
    }

    private int readIndex(List<DecodedEntity> list) {
        return reader.readBounded(list.size() - 1);
    }

    /** Reads an index and removes that entry; the last entry takes its index. */
    private DecodedEntity removeEntry(List<DecodedEntity> list) {
        int index = readIndex(list);
        DecodedEntity entry = list.get(index);
        if (entry.id == ownAvatarId) {
            throw new MalformedMessageException("own avatarId=%d cannot leave the first tier".formatted(ownAvatarId));
        }
        list.set(index, list.getLast());
        list.removeLast();
        return entry;
    }

    private void dropEntity(DecodedEntity visible) {
        if (!visible.hidden) {
            entities.remove(visible.id);
            departedVersions.putVersion(visible.id, visible.version);
            listener.onLeave(visible);
        }
    }

    private void changeTier(DecodedEntity visible, boolean isFirstTier) {
        visible.firstTier = isFirstTier;
        visible.markedStale = false;
        boolean wasStale = visible.stale;
        visible.stale = isFirstTier && timedOut;
        if (visible.hidden) {
            revealIfCurrent(visible);
        } else {
            listener.onTierChange(visible);
            if (visible.stale != wasStale) {
                listener.onStaleChange(visible);
            }
        }
    }

    private void updateStale(DecodedEntity visible) {
        boolean stale = visible.firstTier && (visible.markedStale || timedOut);
        if (stale != visible.stale) {
            visible.stale = stale;
            if (!visible.hidden) {
                listener.onStaleChange(visible);
            }
        }
    }
}
