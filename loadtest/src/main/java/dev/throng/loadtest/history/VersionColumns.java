package dev.throng.loadtest.history;

import dev.throng.loadtest.history.HistoryRecord.VersionBatch;
import dev.throng.loadtest.history.HistoryRecord.VersionSeen;
import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.MalformedMessageException;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** Stores the periodic samples of a large run's versions by column, sorted by entity, with 8 bits of each digest. */
public final class VersionColumns {
    private VersionColumns() {}

    /** Passes each sample of {@code batch}. */
    public static void decodeBatch(VersionBatch batch, Consumer<VersionSeen> consumer) {
        try {
            ByteReader entityIds = Deflation.decompress(batch.entityIds());
            ByteReader versions = Deflation.decompress(batch.versions());
            ByteReader ownerNodeIds = Deflation.decompress(batch.ownerNodeIds());
            long entityId = 0;
            long versionSum = 0;
            int ownerNodeId = 0;
            for (byte digest : batch.digests()) {
                entityId += entityIds.readVarint();
                versionSum += versions.readSigned() * Sampling.BATCHED_VERSION_INTERVAL;
                ownerNodeId += ownerNodeIds.readSignedInt();
                consumer.accept(new VersionSeen(entityId, versionSum - entityId, ownerNodeId, digest));
            }
        } catch (MalformedMessageException e) {
            throw new HistoryException("a history has an invalid batch of versions", e);
        }
    }

    /** Neighbouring identifiers belong to one group, so they mostly have the same owner and similar versions. */
    static VersionBatch encodeBatch(List<VersionSeen> samples) {
        var entityIds = new ByteWriter();
        var versions = new ByteWriter();
        var ownerNodeIds = new ByteWriter();
        var digests = new ByteWriter();
        var previous = new VersionSeen(0, 0, 0, 0);
        for (VersionSeen seen : samples.stream()
                .sorted(Comparator.comparingLong(VersionSeen::entityId))
                .toList()) {
            entityIds.writeVarint(seen.entityId() - previous.entityId());
            versions.writeSigned(getSampleIndex(seen) - getSampleIndex(previous));
            ownerNodeIds.writeSigned((long) seen.ownerNodeId() - previous.ownerNodeId());
            digests.writeByte(seen.digest() >> (Integer.SIZE - Byte.SIZE));
            previous = seen;
        }
        return new VersionBatch(
                Deflation.compress(entityIds),
                Deflation.compress(versions),
                Deflation.compress(ownerNodeIds),
                digests.toByteArray());
    }

    private static long getSampleIndex(VersionSeen seen) {
        return (seen.entityId() + seen.version()) / Sampling.BATCHED_VERSION_INTERVAL;
    }
}
