package dev.throng.server.net;

import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves ZGC's heap to 2 MiB pages. That heap is shared memory, which Linux by default gives huge pages only on an explicit request. With
 * small pages, nearly every object of a session costs an address translation in each tick. See journal/session-wake-ups.md.
 */
public final class HugePages {
    private static final Logger LOG = LoggerFactory.getLogger(HugePages.class);
    private static final String HEAP_FILE_NAME = "/memfd:java_heap";
    private static final int MADV_COLLAPSE = 25;

    private HugePages() {}

    /** Converts the committed heap, which takes 1 to 3 s per GiB. It does nothing with another collector or before Linux 6.1. */
    public static void collapseHeap() {
        for (String mapping : listHeapMappings()) {
            String[] bounds = mapping.split("[- ]", 3);
            long startAddress = Long.parseLong(bounds[0], 16);
            if (!Linux.tryAdviseMemory(startAddress, Long.parseLong(bounds[1], 16) - startAddress, MADV_COLLAPSE)) {
                LOG.debug("The system refused huge pages for some of the heap's mapping={}", mapping);
            }
        }
    }

    private static List<String> listHeapMappings() {
        try {
            return Epoll.isAvailable()
                    ? Files.readAllLines(Path.of("/proc/self/maps")).stream()
                            .filter(line -> line.contains(HEAP_FILE_NAME))
                            .toList()
                    : List.of();
        } catch (IOException e) {
            LOG.debug("Cannot list the heap's mappings", e);
            return List.of();
        }
    }
}
