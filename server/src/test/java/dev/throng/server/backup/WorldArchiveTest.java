package dev.throng.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.server.Json;
import dev.throng.server.UsageException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorldArchiveTest {
    @TempDir
    Path directory;

    /** A flip in a field that no reader uses, such as a time, is harmless. */
    @Test
    void neverTakesTruncatedOrDamagedArchiveForAnotherWholeOne() throws IOException {
        var output = new ByteArrayOutputStream();
        var writer = new WorldArchive.Writer(output);
        writer.addShard(65, Files.write(directory.resolve("chunks"), new byte[] {0, 0, 0, 2, 7, 8, 0, 0, 0, 0}));
        WorldArchive.Manifest manifest = writer.finishArchive(3, Instant.EPOCH, Json.MAPPER.createObjectNode());
        byte[] intact = output.toByteArray();
        assertThat(readsWhole(intact, manifest)).isTrue();

        for (int index = 0; index < intact.length; index++) {
            assertThat(readsWhole(Arrays.copyOf(intact, index), manifest))
                    .as("length=%d", index)
                    .isFalse();
            byte[] damaged = intact.clone();
            damaged[index] ^= 1;
            var _ = readsWhole(damaged, manifest);
        }
    }

    /** Returns false if the archive is refused, and otherwise asserts its content. */
    private boolean readsWhole(byte[] bytes, WorldArchive.Manifest expected) throws IOException {
        try (var archive = WorldArchive.open(Files.write(directory.resolve("world.zip"), bytes))) {
            assertThat(archive.verifyArchive()).isEqualTo(expected);
            assertThat(archive.readSnapshot(65)).containsExactly(new byte[] {7, 8}, new byte[0]);
            return true;
        } catch (UsageException _) {
            return false;
        }
    }
}
