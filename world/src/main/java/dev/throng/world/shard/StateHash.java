package dev.throng.world.shard;

import dev.throng.protocol.codec.ByteWriter;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Hashes state by its snapshot encoding, so that no stored field can be left out. Entries store the results. */
public final class StateHash {
    private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final ByteWriter buffer = new ByteWriter();
    private final CRC32C checksum = new CRC32C();

    /** Returns the hash that an entry carries for this state. */
    static long hashShard(Outbox outbox, ShardState state) {
        return state.computeHash() * 31
                + new StateHash().hashEncoding(outbox::write)
                + outbox.getFeed().computeHash()
                + state.getSettings().version(); // A version has only one value.
    }

    /** Returns the hash of what {@code encoder} writes. The sum of such hashes is a hash of a set. */
    public long hashEncoding(Consumer<ByteWriter> encoder) {
        buffer.clear();
        encoder.accept(buffer);
        return hashBytes(buffer.array(), 0, buffer.size());
    }

    public long hashBytes(byte[] bytes, int offset, int length) {
        checksum.reset();
        checksum.update(bytes, offset, length);
        // A CRC is linear, so without mixing, opposite changes to two values would often cancel in a sum.
        long product = checksum.getValue() * ODD_MULTIPLIER;
        return (product ^ (product >>> Integer.SIZE)) * ODD_MULTIPLIER;
    }
}
