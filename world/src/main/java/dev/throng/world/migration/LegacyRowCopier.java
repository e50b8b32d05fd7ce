package dev.throng.world.migration;

import dev.throng.protocol.node.HomeRange;
import dev.throng.world.home.HashedTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/** Copies the rows of a range to a home shard's child, as formats 3 to 5 did. */
final class LegacyRowCopier {
    private static final int MAX_CHANGED_ROWS_PER_STEP = 1_024;

    private static final int MAX_MESSAGE_BYTES = 256 << 10;

    record ChangedRow(long code) {}

    private final LegacyOutbox outbox;
    private final List<HashedTable<?>> tables;
    private final HashedTable<ChangedRow> changedRows = HashedTable.of(ChangedRow.class, ChangedRow::code);

    LegacyRowCopier(LegacyOutbox outbox, List<HashedTable<?>> tables, LongPredicate tracked) {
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

    void installRows(LegacyChannelMessage.CopyRows copy) {
        HashedTable<?> table = tables.get(copy.tableIndex());
        table.ensureCapacity(copy.expectedRowCount());
        copy.rows().forEach(row -> table.setEncoding(row.key(), row.encoding(), row.encoding().length));
    }

    private void sendRows(int childId, int tableIndex, List<Long> keys) {
        HashedTable<?> table = tables.get(tableIndex);
        List<LegacyChannelMessage.Row> rows = new ArrayList<>();
        long byteCount = 0;
        for (int index = 0; index < keys.size(); index++) {
            var row = new LegacyChannelMessage.Row(keys.get(index), table.getEncoding(keys.get(index)));
            rows.add(row);
            byteCount += row.encoding().length;
            if (index == keys.size() - 1 || (byteCount >= MAX_MESSAGE_BYTES && outbox.getEntryFormatVersion() >= 4)) {
                outbox.send(
                        childId, new LegacyChannelMessage.CopyRows(tableIndex, table.size() / 2, List.copyOf(rows)));
                rows.clear();
                byteCount = 0;
            }
        }
    }
}
