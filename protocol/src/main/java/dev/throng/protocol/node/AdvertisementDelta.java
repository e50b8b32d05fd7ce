package dev.throng.protocol.node;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * An advertisement, compressed with its predecessor as the DEFLATE dictionary, so that an unchanged run of fields costs about two bytes.
 *
 * @param checksum the CRC-32C of the encoded advertisement, by which a receiver with another predecessor detects that
 */
@Tag(10)
public record AdvertisementDelta(AdvertisementVersion version, int checksum, byte[] compressed)
        implements DirectoryUpdate {
    private static final RecordCodec<Advertisement> CODEC = RecordCodec.of(Advertisement.class);
    private static final ThreadLocal<Deflater> DEFLATER =
            ThreadLocal.withInitial(() -> new Deflater(Deflater.DEFAULT_COMPRESSION, true));
    private static final ThreadLocal<Inflater> INFLATER = ThreadLocal.withInitial(() -> new Inflater(true));

    /** Bounds the receiver's buffer. An advertisement that has grown by a greater factor is sent whole. */
    private static final int MAX_GROWTH_FACTOR = 4;

    /** Returns the delta from {@code previous} to {@code next}, or {@code next} if that would save nothing. */
    public static DirectoryUpdate createUpdate(Advertisement previous, Advertisement next) {
        byte[] dictionary = CODEC.encode(previous);
        byte[] bytes = CODEC.encode(next);
        Deflater deflater = DEFLATER.get();
        deflater.reset();
        deflater.setDictionary(dictionary);
        deflater.setInput(bytes);
        deflater.finish();
        var output = new byte[bytes.length];
        int length = deflater.deflate(output);
        return deflater.finished() && bytes.length <= MAX_GROWTH_FACTOR * dictionary.length
                ? new AdvertisementDelta(
                        AdvertisementVersion.of(next), computeChecksum(bytes), Arrays.copyOf(output, length))
                : next;
    }

    /**
     * Passes the advertisement of each update and the update itself, except for deltas that {@code directory} has already.
     *
     * @return false if {@code directory} lacks the predecessor of a delta, and must be synchronized
     */
    public static boolean decodeUpdates(
            List<DirectoryUpdate> updates, Directory directory, BiConsumer<Advertisement, DirectoryUpdate> consumer) {
        boolean complete = true;
        for (DirectoryUpdate update : updates) {
            switch (update) {
                case Advertisement advertisement -> consumer.accept(advertisement, update);
                case AdvertisementDelta delta -> complete &= delta.tryDecode(directory, consumer);
            }
        }
        return complete;
    }

    private boolean tryDecode(Directory directory, BiConsumer<Advertisement, DirectoryUpdate> consumer) {
        Advertisement stored = version.findStored(directory);
        if (stored == null || !version.isNewerThan(AdvertisementVersion.of(stored))) {
            return stored != null;
        }
        byte[] dictionary = CODEC.encode(stored);
        Inflater inflater = INFLATER.get();
        inflater.reset();
        inflater.setDictionary(dictionary);
        inflater.setInput(compressed);
        var bytes = new byte[MAX_GROWTH_FACTOR * dictionary.length];
        try {
            bytes = Arrays.copyOf(bytes, inflater.inflate(bytes));
        } catch (DataFormatException _) {
            return false;
        }
        if (bytes.length == 0 || computeChecksum(bytes) != checksum) {
            return false;
        }
        consumer.accept(CODEC.decode(bytes), this);
        return true;
    }

    private static int computeChecksum(byte[] bytes) {
        var crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
