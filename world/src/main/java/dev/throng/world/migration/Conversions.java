package dev.throng.world.migration;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.replication.channel.Channels;
import dev.throng.world.entity.EntityMessage;
import dev.throng.world.home.HashedTable;
import dev.throng.world.home.HomeState;
import dev.throng.world.home.HomeTables;
import dev.throng.world.shard.ChannelMessage;
import dev.throng.world.shard.Outbox;
import java.util.List;
import java.util.Optional;
import org.agrona.BitUtil;

/**
 * Converts one shard's messages and table rows to the current format. {@link RecordConverter} matches records by name, so this class
 * lists only what was deleted, renamed or has a layout of its own.
 */
final class Conversions {
    /** A table is converted in slices of about this many rows, so that its buckets leave the heap in between. */
    private static final int SLICE_ROW_COUNT = 4_096;

    private final RecordConverter converter = new RecordConverter(this::replaceRecord, Conversions::isObsolete);
    private List<HashedTable<?>> sourceTables = List.of();
    private List<HashedTable<?>> targetTables = List.of();

    void convertHome(LegacyHome source, HomeState target) {
        source.upgradeParties();
        HomeTables from = source.getTables();
        HomeTables to = target.getTables();
        sourceTables = from.partitioned();
        targetTables = to.partitioned();
        for (int index = 0; index < sourceTables.size(); index++) {
            convertTable(sourceTables.get(index), targetTables.get(index));
        }
        convertTable(from.definitions(), to.definitions());
        for (long code : from.changedRows().listKeys()) {
            long key = code / sourceTables.size();
            long tableIndex = code % sourceTables.size();
            putRecord(to.changedRows(), new LegacyRowCopier.ChangedRow(key * targetTables.size() + tableIndex));
        }
        source.convertSplit(target);
    }

    /** Every message keeps its sequence number, since its target may have applied it already. Call it after {@link #convertHome}. */
    void convertOutbox(LegacyOutbox source, Outbox target) {
        Channels channels = source.getChannels();
        channels.replaceMessages(payload ->
                convertMessage(LegacyChannelMessage.CODEC.decode(payload)).map(ChannelMessage.CODEC::encode));
        target.importState(channels, converter.convertRecord(source.getRouting(), Outbox.Routing.class));
    }

    Optional<ChannelMessage> convertMessage(LegacyChannelMessage message) {
        return isObsolete(message)
                ? Optional.empty()
                : Optional.of(converter.convertRecord(message, ChannelMessage.class));
    }

    /** Returns whether {@code value} served only a deleted mechanism. Nothing that carries an avatar or an item may match. */
    private static boolean isObsolete(Object value) {
        return switch (value) {
            case LegacyOutbox.HeldMessage held -> isObsolete(held.message());
            case LegacyChannelMessage.ToEntity routed -> routed.message() instanceof LegacyEntityMessage.GroupChatted;
            case LegacyChannelMessage.Format2Assign _,
                    LegacyChannelMessage.Format2Recall _,
                    LegacyChannelMessage.Format2Return _ -> true;
            default -> false;
        };
    }

    private Object replaceRecord(Object value) {
        return switch (value) {
            case LegacyChannelMessage.Handoff handoff ->
                new LegacyChannelMessage.Handoff(
                        handoff.frameNumber(),
                        handoff.reservationKey(),
                        convertEntity(LegacyEntity.read(new ByteReader(handoff.entity()))));
            case LegacyChannelMessage.CopyRows copy -> convertRows(copy);
            // The offer is open at the offerer, which then ignores the report of the escrow.
            case LegacyEntityMessage.Format2Offer offer -> offer.offer();
            case LegacyEntityMessage.Format3Invite invite ->
                new LegacyEntityMessage.Invite(invite.origin(), invite.groupId(), 0);
            case LegacyGroupMessage.Leave leave ->
                new LegacyGroupMessage.OrderedLeave(leave.groupId(), leave.avatarId(), leave.sequence(), 0);
            // Formats 2 to 4 acknowledged a grant before it arrived.
            case LegacyEntityMessage.ItemGrant grant -> new EntityMessage.ItemReturn(grant.itemId());
            // Only the row of a split that was in progress can have missed its upgrade.
            case LegacyParty party -> party.withMinInvitationVersion(Math.max(1, party.minInvitationVersion()));
            default -> value;
        };
    }

    private static byte[] convertEntity(LegacyEntity entity) {
        var writer = new ByteWriter();
        entity.writeConverted(writer);
        return writer.toByteArray();
    }

    private LegacyChannelMessage.CopyRows convertRows(LegacyChannelMessage.CopyRows copy) {
        HashedTable<?> source = sourceTables.get(copy.tableIndex());
        HashedTable<?> target = targetTables.get(copy.tableIndex());
        return new LegacyChannelMessage.CopyRows(
                copy.tableIndex(),
                copy.expectedRowCount(),
                copy.rows().stream()
                        .map(row -> row.encoding().length == 0
                                ? row
                                : new LegacyChannelMessage.Row(row.key(), convertRow(row.encoding(), source, target)))
                        .toList());
    }

    private void convertTable(HashedTable<?> source, HashedTable<?> target) {
        target.ensureCapacity(source.size());
        int sliceCount = BitUtil.findNextPositivePowerOfTwo(Math.max(1, source.size() / SLICE_ROW_COUNT));
        for (int index = 0; index < sliceCount; index++) {
            for (long key : source.listKeys(new HashedTable.Slice(index, sliceCount))) {
                byte[] encoding = convertRow(source.getEncoding(key), source, target);
                target.setEncoding(key, encoding, encoding.length);
            }
            target.flushChanges();
        }
        source.clear();
    }

    private <V> byte[] convertRow(byte[] encoding, HashedTable<?> source, HashedTable<V> target) {
        Object row = source.readValue(new ByteReader(encoding));
        return row instanceof LegacyAvatar avatar
                ? convertEntity(avatar)
                : target.encodeValue(converter.convertRecord(row, target.getValueType()));
    }

    private <V> void putRecord(HashedTable<V> target, Object row) {
        target.put(converter.convertRecord(row, target.getValueType()));
    }
}
