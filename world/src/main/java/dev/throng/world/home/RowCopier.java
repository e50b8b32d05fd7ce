package dev.throng.world.home;

import dev.throng.protocol.node.HomeRange;
import dev.throng.world.shard.ChannelMessage;
import dev.throng.world.shard.Outbox;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/** Copies the rows of a range from a home shard's tables to its child's, while they still change. */
final class RowCopier {
    /** Bounds the work of one step. */
    private static final int MAX_CHANGED_ROWS_PER_STEP = 1_024;

    /** A message ends with the row that reaches this size, since it must fit in one entry of the child. */
    private static final int MAX_MESSAGE_BYTES = 256 << 10;

    /** {@code code} is the row's key times the number of tables, plus the index of its table. */
    record ChangedRow(long code) {}

    private final Outbox outbox;
    private final List<HashedTable<?>> tables;
    private final HashedTable<ChangedRow> changedRows = HashedTable.of(ChangedRow.class, ChangedRow::code);

    /** The order of {@code tables} is part of the stored format. A change to a key that is {@code tracked} is copied again. */
    RowCopier(Outbox outbox, List<HashedTable<?>> tables, LongPredicate tracked) {
        this.outbox = outbox;
        this.tables = tables;
        for (HashedTable<?> table : tables) {
            int tableIndex = tables.indexOf(table);
            table.setChangeListener(key -> {
                if (tracked.test(key)) {
                    changedRows.put(new ChangedRow(key * tables.size() + tableIndex));
                }
            });
        }
    }

    HashedTable<?> getChangedRowTable() {
        return changedRows;
    }

    void copySlice(int childId, HomeRange range, HashedTable.Slice slice) {
        for (int index = 0; index < tables.size(); index++) {
            sendRows(
                    childId,
                    index,
                    tables.get(index).listKeys(slice).stream()
                            .filter(range::contains)
                            .toList());
        }
    }

    /** Copies some of the changed rows, and returns whether none remains. */
    boolean copyChangedRows(int childId) {
        Map<Integer, List<Long>> keysByTableIndex = new TreeMap<>();
        changedRows.listKeys().stream().limit(MAX_CHANGED_ROWS_PER_STEP).forEach(code -> {
            changedRows.remove(code);
            keysByTableIndex
                    .computeIfAbsent((int) (code % tables.size()), _ -> new ArrayList<>())
                    .add(code / tables.size());
        });
        keysByTableIndex.forEach((tableIndex, keys) -> sendRows(childId, tableIndex, keys));
        return changedRows.size() == 0;
    }

    void installRows(ChannelMessage.CopyRows copy) {
        HashedTable<?> table = tables.get(copy.tableIndex());
        table.ensureCapacity(copy.expectedRowCount());
        copy.rows().forEach(row -> table.setEncoding(row.key(), row.encoding(), row.encoding().length));
    }

    private void sendRows(int childId, int tableIndex, List<Long> keys) {
        HashedTable<?> table = tables.get(tableIndex);
        List<ChannelMessage.Row> rows = new ArrayList<>();
        long byteCount = 0;
        for (int index = 0; index < keys.size(); index++) {
            var row = new ChannelMessage.Row(keys.get(index), table.getEncoding(keys.get(index)));
            rows.add(row);
            byteCount += row.encoding().length;
            if (index == keys.size() - 1 || byteCount >= MAX_MESSAGE_BYTES) {
                outbox.send(childId, new ChannelMessage.CopyRows(tableIndex, table.size() / 2, List.copyOf(rows)));
                rows.clear();
                byteCount = 0;
            }
        }
    }
}
