package dev.throng.loadtest.history;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.MalformedMessageException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/** Compresses blocks and columns in the zlib format. Each column is compressed alone, to get its own Huffman code. */
final class Deflation {
    private Deflation() {}

    static byte[] compress(ByteWriter content) {
        try (var input = new DeflaterInputStream(new ByteArrayInputStream(content.array(), 0, content.size()))) {
            return input.readAllBytes();
        } catch (IOException e) {
            throw new IllegalStateException("a stream in memory failed", e);
        }
    }

    static ByteReader decompress(byte[] compressed) {
        try (var input = new InflaterInputStream(new ByteArrayInputStream(compressed))) {
            byte[] content = input.readNBytes(HistoryFormat.MAX_BLOCK_BYTES);
            if (input.read() >= 0) {
                throw new MalformedMessageException("content exceeds maxBytes=" + HistoryFormat.MAX_BLOCK_BYTES);
            }
            return new ByteReader(content);
        } catch (IOException e) {
            throw new MalformedMessageException("compressed content is invalid: " + e.getMessage());
        }
    }
}
