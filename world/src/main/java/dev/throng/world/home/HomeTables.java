package dev.throng.world.home;

import java.util.List;
import java.util.stream.Stream;

/**
 * The tables of a home shard.
 *
 * @param partitioned the tables that a split divides. Messages name them by index, so add a new one at the end
 * @param changedRows the rows that a split has to copy again
 */
public record HomeTables(List<HashedTable<?>> partitioned, HashedTable<?> definitions, HashedTable<?> changedRows) {
    /** Returns the tables in the order of the snapshot. */
    public List<HashedTable<?>> listAll() {
        return Stream.concat(partitioned.stream(), Stream.of(definitions, changedRows))
                .toList();
    }
}
