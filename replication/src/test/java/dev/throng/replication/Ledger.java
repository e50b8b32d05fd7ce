package dev.throng.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The checker's record of what was applied and fsynced anywhere. It shares no logic with the implementation. */
final class Ledger {
    private static final long ENTRY_MARKER = 0x7A6B5C4D3E2F1A0BL;
    private static final long SNAPSHOT_MARKER = ENTRY_MARKER + 1;
    private static final int MIN_COPY_COUNT = 3;

    private final Map<Integer, List<Long>> hashChains = new HashMap<>();
    private final Map<Long, Set<Integer>> durableNodeIds = new HashMap<>();
    private final Map<Integer, Set<Long>> leaderTerms = new HashMap<>();
    private final Map<Integer, String> domainsByNodeId = new HashMap<>();
    private final Map<Long, Set<String>> durableDomains = new HashMap<>();

    /** By shard and failure domain, the most entries that a fsynced snapshot has covered. */
    private final Map<Integer, Map<String, Integer>> snapshotEntryCounts = new HashMap<>();

    private long nextEntryId = 1;

    static long getEntryId(byte[] entry) {
        return ByteBuffer.wrap(entry).getLong(Long.BYTES);
    }

    static byte[] createSnapshotLabel(int shardId, int entryCount) {
        return ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(SNAPSHOT_MARKER)
                .putInt(shardId)
                .putInt(entryCount)
                .array();
    }

    byte[] createEntry(int paddingBytes) {
        return ByteBuffer.allocate(2 * Long.BYTES + paddingBytes)
                .putLong(ENTRY_MARKER)
                .putLong(nextEntryId++)
                .array();
    }

    /** Finds the entries and snapshots within bytes that are on the disk of {@code nodeId}. */
    void recordDurable(int nodeId, byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        for (int offset = 0; offset + 2 * Long.BYTES <= bytes.length; offset++) {
            if (bytes[offset] == (byte) (ENTRY_MARKER >>> 56) && buffer.getLong(offset) == ENTRY_MARKER) {
                long entryId = buffer.getLong(offset + Long.BYTES);
                durableNodeIds.computeIfAbsent(entryId, _ -> new HashSet<>()).add(nodeId);
                durableDomains.computeIfAbsent(entryId, _ -> new HashSet<>()).add(domainsByNodeId.get(nodeId));
            } else if (bytes[offset] == (byte) (SNAPSHOT_MARKER >>> 56) && buffer.getLong(offset) == SNAPSHOT_MARKER) {
                snapshotEntryCounts
                        .computeIfAbsent(buffer.getInt(offset + Long.BYTES), _ -> new HashMap<>())
                        .merge(
                                domainsByNodeId.get(nodeId),
                                buffer.getInt(offset + Long.BYTES + Integer.BYTES),
                                Math::max);
            }
        }
    }

    void recordDomain(int nodeId, String failureDomain) {
        domainsByNodeId.put(nodeId, failureDomain);
    }

    /** Checks an entry that its leader applies, and could therefore acknowledge. A node that has moved to another domain may hold it only in a snapshot. */
    void verifyDomains(int shardId, int entryCount, long entryId) {
        Set<String> domains = new HashSet<>(durableDomains.getOrDefault(entryId, Set.of()));
        snapshotEntryCounts.getOrDefault(shardId, Map.of()).forEach((domain, coveredCount) -> {
            if (coveredCount >= entryCount) {
                domains.add(domain);
            }
        });
        assertThat(domains)
                .as("failure domains that fsynced entryId=%d", entryId)
                .hasSizeGreaterThanOrEqualTo(MIN_COPY_COUNT);
    }

    void recordApplied(int shardId, int entryCount, long hash, long entryId) {
        List<Long> chain = getChain(shardId);
        if (entryCount == chain.size() + 1) {
            assertThat(durableNodeIds.getOrDefault(entryId, Set.of()))
                    .as("nodes that fsynced entry %d of shardId=%d", entryCount, shardId)
                    .hasSizeGreaterThanOrEqualTo(MIN_COPY_COUNT);
            chain.add(hash);
        }
        verifyState(shardId, entryCount, hash);
    }

    void verifyState(int shardId, int entryCount, long hash) {
        if (entryCount > 0 && getChain(shardId).get(entryCount - 1) != hash) {
            throw new AssertionError("shardId=%d diverged at entryCount=%d".formatted(shardId, entryCount));
        }
    }

    void recordLeader(int shardId, long term) {
        assertThat(leaderTerms.computeIfAbsent(shardId, _ -> new HashSet<>()).add(term))
                .as("term=%d of shardId=%d has its first leader", term, shardId)
                .isTrue();
    }

    int getEntryCount(int shardId) {
        return getChain(shardId).size();
    }

    private List<Long> getChain(int shardId) {
        return hashChains.computeIfAbsent(shardId, _ -> new ArrayList<>());
    }
}
