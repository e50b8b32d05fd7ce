package dev.throng.protocol.client;

import dev.throng.protocol.codec.BitReader;
import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Prefetchable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Applies a gateway's view frames to the client's copy of the world. One instance serves a session on one thread. The
 * listener may read from the decoder, but must not decode, reset or export a cursor within a call.
 */
public final class ViewDecoder implements Prefetchable {
    /** The promised 250 ms, less the tolerance of {@link SenderClock} and an allowance for a late timer. */
    private static final long STALENESS_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final int MAX_CROWD_COLUMN_COUNT = 64;
    private static final int INITIAL_ROW_COUNT = 16;
    private static final byte[] NO_BYTES = {};

    private final long ownAvatarId;
    private final ViewListener listener;
    private final boolean reportingOthers;
    private final ByteReader reader = new ByteReader(NO_BYTES);
    private final BitReader bits = new BitReader(reader);
    private final StateDecoder states = new StateDecoder(bits);
    private final Long2ObjectHashMap<DecodedEntity> entities = new Long2ObjectHashMap<>(8, 0.65f, false);
    private final EntityRows[] lists = new EntityRows[1 + ViewFormat.SECOND_TIER_LIST_COUNT];
    /** The previous gateways' second-tier lists, which hold the rows of the detached entities. */
    private final List<EntityRows> detachedLists = new ArrayList<>();

    private final UpdateDecoder updates;
    private final DepartedVersions departedVersions = new DepartedVersions();
    private final SenderClock gatewayClock = new SenderClock();
    /** The local time as of which every first-tier entity without a mark is current. */
    private long freshNs;

    private boolean timedOut;

    /** The second-tier list that the next frame probably updates. */
    private int nextListIndex;

    private EntityRows firstTier;

    /** Receives the rows of entities that leave a list, so that their objects stay readable. It is replaced when full. */
    private EntityRows unlistedRows = new EntityRows(0);

    public ViewDecoder(long ownAvatarId, ViewListener listener) {
        this.ownAvatarId = ownAvatarId;
        this.listener = listener;
        reportingOthers = listener.observesOtherEntities();
        updates = new UpdateDecoder(bits, states, listener, this::revealIfCurrent);
        clearLists(ViewFormat.FIRST_TIER_LIST);
        firstTier = lists[ViewFormat.FIRST_TIER_LIST];
    }

    /** Returns the clock that dates the frames. The caller restarts it for each view, and passes it the clock replies. */
    public SenderClock getGatewayClock() {
        return gatewayClock;
    }

    @Override
    public long prefetchState() {
        return bits.getBitPosition()
                + gatewayClock.getRoundTripNs()
                + states.prefetchState()
                + updates.prefetchState()
                + firstTier.prefetchHeaders()
                + lists[nextListIndex].prefetchHeaders();
    }

    /** Applies one WebSocket message, including its leading byte 0. Throws {@link MalformedMessageException}. */
    public void decodeFrame(byte[] bytes, int offset, int length, long nowNs) {
        checkStaleness(nowNs);
        bits.wrap(bytes, offset, length);
        states.beginFrame();
        reader.readBounded(ViewFormat.MESSAGE_TYPE);
        int ageMs = reader.readUnsignedByte();
        long frameFreshNs =
                gatewayClock.convertToLocalNs(reader.readVarint(), nowNs) - TimeUnit.MILLISECONDS.toNanos(ageMs);
        if (firstTier.isEmpty()) {
            // The first entries are reported with the staleness of this frame.
            freshNs = frameFreshNs;
        }
        while (reader.hasRemaining()) {
            decodeCommand(reader.readUnsignedByte(), nowNs);
            bits.alignToByte();
        }
        if (ageMs != ViewFormat.UNKNOWN_AGE) {
            freshNs = frameFreshNs;
            checkStaleness(nowNs);
        }
        listener.onFrameEnd();
    }

    /** Marks the first tier stale if no current frame arrived recently, and returns when to call it again. A frame can make that time earlier. */
    public long checkStaleness(long nowNs) {
        boolean expired = !firstTier.isEmpty() && nowNs - freshNs >= STALENESS_TIMEOUT_NS;
        if (expired != timedOut) {
            timedOut = expired;
            if (reportingOthers) {
                firstTier.prefetchEntities();
            }
            for (var row = new EntityRow(firstTier, 0); row.index < firstTier.size(); row.index++) {
                updateStale(row.hasAnyFlag(EntityRow.SHADOW) ? row.getEntity().getVisible() : row);
            }
        }
        return expired || firstTier.isEmpty() ? nowNs + Limits.TICK_NS : freshNs + STALENESS_TIMEOUT_NS;
    }

    /** Returns the resume cursor, empty before the first entry. Decode only the resumed view's frames afterwards. */
    public byte[] exportCursor() {
        if (firstTier.isEmpty()) {
            return NO_BYTES;
        }
        List<ViewCursor.Entry> entries = firstTier.listEntities().stream()
                .map(DecodedEntity::getVisible)
                .map(entity -> new ViewCursor.Entry(
                        entity.id(), entity.version(), entity.regionId(), entity.hasAnyFlag(EntityRow.MARKED_STALE)))
                .toList();
        return ViewCursor.CODEC.encode(new ViewCursor(ViewFormat.VERSION, entries));
    }

    /** Drops every entity and calls {@link ViewListener#onViewReset}. */
    public void reset() {
        entities.values().forEach(entity -> departedVersions.putVersion(entity.id(), entity.version()));
        entities.clear();
        detachedLists.clear();
        clearLists(ViewFormat.FIRST_TIER_LIST);
        firstTier = lists[ViewFormat.FIRST_TIER_LIST];
        timedOut = false;
        listener.onViewReset();
    }

    public @Nullable EntityView findEntity(long entityId) {
        return entities.get(entityId);
    }

    public Collection<? extends EntityView> getEntities() {
        return Collections.unmodifiableCollection(entities.values());
    }

    /** Visits the entities of {@link #getEntities} in memory order. Each argument is valid only during its call. */
    public void forEachEntity(Consumer<EntityView> visitor) {
        for (EntityRows list : lists) {
            list.forEachVisibleRow(0, visitor);
        }
        detachedLists.forEach(list -> list.forEachVisibleRow(EntityRow.DETACHED, visitor));
    }

    private void decodeCommand(int firstByte, long nowNs) {
        int command = firstByte & ((1 << ViewFormat.COMMAND_BITS) - 1);
        int listIndex = firstByte >> ViewFormat.COMMAND_BITS;
        if (listIndex >= lists.length) {
            throw new MalformedMessageException("list=%d must be in 0..%d".formatted(listIndex, lists.length - 1));
        }
        switch (command) {
            case ViewFormat.START -> decodeStart();
            case ViewFormat.ENTER -> decodeEnter(listIndex, nowNs);
            case ViewFormat.LEAVE -> decodeLeave(lists[listIndex]);
            case ViewFormat.PROMOTE -> decodePromote(getSecondTierList(listIndex));
            case ViewFormat.DEMOTE -> decodeDemote(getSecondTierList(listIndex));
            case ViewFormat.MARK_STALE, ViewFormat.MARK_FRESH -> decodeMark(command == ViewFormat.MARK_STALE);
            case ViewFormat.UPDATE -> decodeUpdate(listIndex);
            case ViewFormat.CROWD -> decodeCrowd();
            case ViewFormat.END_RESUME -> dropDetachedEntities();
            default -> throw new MalformedMessageException("unknown view command=%d".formatted(command));
        }
    }

    private void decodeUpdate(int listIndex) {
        boolean isFirstTier = listIndex == ViewFormat.FIRST_TIER_LIST;
        updates.decodeList(lists[listIndex], isFirstTier);
        if (!isFirstTier) {
            nextListIndex = listIndex % ViewFormat.SECOND_TIER_LIST_COUNT + 1;
        }
    }

    private void dropDetachedEntities() {
        detachedLists.stream()
                .flatMap(list -> list.listEntitiesWith(EntityRow.DETACHED).stream())
                .toList()
                .forEach(this::dropEntity);
        detachedLists.clear();
    }

    private void decodeStart() {
        int formatVersion = reader.readUnsignedByte();
        if (formatVersion != ViewFormat.VERSION) {
            throw new MalformedMessageException(
                    "view formatVersion=%d is not the supported %d".formatted(formatVersion, ViewFormat.VERSION));
        }
        boolean resumed = reader.readBounded(1) == 1;
        if (!resumed && !entities.isEmpty()) {
            reset();
        }
        replaceShadows(firstTier);
        detachedLists.removeIf(list -> list.listEntitiesWith(EntityRow.DETACHED).isEmpty());
        for (int listIndex = ViewFormat.FIRST_TIER_LIST + 1; listIndex < lists.length; listIndex++) {
            detachList(lists[listIndex]);
        }
        clearLists(ViewFormat.FIRST_TIER_LIST + 1);
    }

    private void detachList(EntityRows list) {
        replaceShadows(list);
        list.setFlagOfAll(EntityRow.DETACHED);
        detachedLists.add(list);
    }

    private static void replaceShadows(EntityRows list) {
        list.listEntitiesWith(EntityRow.SHADOW).forEach(shadow -> list.setEntity(shadow.index, shadow.getVisible()));
    }

    /** The entities keep their rows in the replaced lists. */
    private void clearLists(int fromListIndex) {
        for (int listIndex = fromListIndex; listIndex < lists.length; listIndex++) {
            lists[listIndex] = new EntityRows(INITIAL_ROW_COUNT);
        }
    }

    private void decodeEnter(int listIndex, long nowNs) {
        boolean isFirstTier = listIndex == ViewFormat.FIRST_TIER_LIST;
        EntityRows list = lists[listIndex];
        long entityId = bits.readNumber();
        long version = states.readVersion(0);
        DecodedEntity known = entities.get(entityId);
        boolean own = entityId == ownAvatarId;
        if (entityId < 1
                || entityId > Ids.MAX_ID
                || (known != null && !known.hasAnyFlag(EntityRow.DETACHED))
                || own != firstTier.isEmpty()
                || (own && !isFirstTier)) {
            throw new MalformedMessageException("entityId=%d cannot enter list=%d".formatted(entityId, listIndex));
        }
        if (known != null) {
            known.setFlag(EntityRow.DETACHED, false);
            long previousVersion = known.version();
            DecodedEntity entry = appendEntry(known, version, list);
            entry.clearAttributes();
            states.readSnapshot(entry, version);
            if (isFirstTier) {
                changeTier(known, true);
            } else if (known.version() > previousVersion) {
                listener.onUpdate(known, List.of());
            }
            return;
        }
        if (own) {
            timedOut = nowNs - freshNs >= STALENESS_TIMEOUT_NS;
        }
        DecodedEntity entity = list.createEntity(entityId);
        entity.clearAttributes();
        states.readSnapshot(entity, version);
        entity.setFlag(EntityRow.FIRST_TIER, isFirstTier);
        entity.setFlag(EntityRow.STALE, isFirstTier && timedOut);
        entity.setFlag(EntityRow.HIDDEN, true);
        revealIfCurrent(entity);
        if (own) {
            listener.onAcknowledged(entity, bits.readNumber());
        }
    }

    private void revealIfCurrent(DecodedEntity entity) {
        if (entity.id() == ownAvatarId || entity.version() >= departedVersions.getVersion(entity.id())) {
            entity.setFlag(EntityRow.HIDDEN, false);
            if (entities.put(entity.id(), entity) != null) {
                throw new MalformedMessageException("entityId=%d is in two lists".formatted(entity.id()));
            }
            listener.onEnter(entity);
        }
    }

    /** Appends {@code visible}, or a shadow of it if {@code version} is older, and returns the appended entry. */
    private static DecodedEntity appendEntry(DecodedEntity visible, long version, EntityRows list) {
        if (version >= visible.version() || visible.hasAnyFlag(EntityRow.HIDDEN)) {
            list.appendEntity(visible);
            return visible;
        }
        DecodedEntity shadow = list.createEntity(visible.id());
        shadow.shadowed = visible;
        shadow.setFlag(EntityRow.SHADOW, true);
        return shadow;
    }

    private void decodeLeave(EntityRows list) {
        int index = readRemovedIndex(list);
        DecodedEntity visible = list.getEntity(index).getVisible();
        removeRow(list, index);
        dropEntity(visible);
    }

    private void decodePromote(EntityRows list) {
        int index = readRemovedIndex(list);
        DecodedEntity base = list.getEntity(index);
        DecodedEntity visible = base.getVisible();
        long version = states.readVersion(base.version());
        DecodedEntity entry = appendEntry(visible, version, firstTier);
        entry.copyVersionFrom(base);
        states.readSnapshot(entry, version);
        removeRow(list, index);
        changeTier(visible, true);
    }

    private void decodeDemote(EntityRows target) {
        int index = readRemovedIndex(firstTier);
        DecodedEntity entry = firstTier.getEntity(index);
        target.appendEntity(entry);
        removeRow(firstTier, index);
        changeTier(entry.getVisible(), false);
    }

    private void decodeMark(boolean stale) {
        DecodedEntity visible = firstTier.getEntity(readIndex(firstTier)).getVisible();
        visible.setFlag(EntityRow.MARKED_STALE, stale);
        updateStale(visible);
    }

    private void decodeCrowd() {
        int minX = reader.readSignedInt();
        int minY = reader.readSignedInt();
        int cellSize = reader.readBounded(Limits.WORLD_SIZE);
        int columnCount = reader.readBounded(MAX_CROWD_COLUMN_COUNT);
        int[] counts = listener.allocateCrowdCounts(columnCount * columnCount);
        int index = 0;
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            index += reader.readBounded(counts.length - 1 - index);
            counts[index++] = reader.readBounded(Integer.MAX_VALUE);
        }
        listener.onCrowdSummary(new CrowdSummary(minX, minY, cellSize, columnCount, counts));
    }

    private EntityRows getSecondTierList(int listIndex) {
        if (listIndex == ViewFormat.FIRST_TIER_LIST || firstTier.isEmpty()) {
            throw new MalformedMessageException("a tier change needs the own avatar and a second-tier list");
        }
        return lists[listIndex];
    }

    private int readIndex(EntityRows list) {
        return reader.readBounded(list.size() - 1);
    }

    private int readRemovedIndex(EntityRows list) {
        int index = readIndex(list);
        if (list == firstTier && index == 0) {
            throw new MalformedMessageException("own avatarId=%d cannot leave the first tier".formatted(ownAvatarId));
        }
        return index;
    }

    /** Removes a row, whose index the last one takes. Its entity keeps a copy, unless it has moved to another list. */
    private void removeRow(EntityRows list, int index) {
        DecodedEntity entry = list.getEntity(index);
        if (entry.rows == list) {
            if (unlistedRows.isFull()) {
                unlistedRows = new EntityRows(INITIAL_ROW_COUNT);
            }
            unlistedRows.appendEntity(entry);
        }
        list.removeRow(index);
    }

    private void dropEntity(DecodedEntity visible) {
        visible.setFlag(EntityRow.DETACHED, false);
        if (!visible.hasAnyFlag(EntityRow.HIDDEN)) {
            entities.remove(visible.id());
            departedVersions.putVersion(visible.id(), visible.version());
            listener.onLeave(visible);
        }
    }

    private void changeTier(DecodedEntity visible, boolean isFirstTier) {
        boolean wasStale = visible.stale();
        visible.setFlag(EntityRow.FIRST_TIER, isFirstTier);
        visible.setFlag(EntityRow.MARKED_STALE, false);
        visible.setFlag(EntityRow.STALE, isFirstTier && timedOut);
        if (visible.hasAnyFlag(EntityRow.HIDDEN)) {
            revealIfCurrent(visible);
        } else {
            listener.onTierChange(visible);
            if (visible.stale() != wasStale) {
                listener.onStaleChange(visible);
            }
        }
    }

    private void updateStale(EntityRow visible) {
        boolean stale =
                visible.hasAnyFlag(EntityRow.FIRST_TIER) && (visible.hasAnyFlag(EntityRow.MARKED_STALE) || timedOut);
        if (stale != visible.stale()) {
            visible.setFlag(EntityRow.STALE, stale);
            if (!visible.hasAnyFlag(EntityRow.HIDDEN) && (reportingOthers || visible.id() == ownAvatarId)) {
                listener.onStaleChange(visible.getEntity());
            }
        }
    }
}
