package dev.throng.protocol.settings;

import dev.throng.protocol.codec.RecordCodec;
import java.util.List;
import java.util.stream.Stream;

/**
 * One version of the cluster's settings. The first home shard commits each version once, so a version has one value for ever.
 *
 * @param changeIds identify the requests that created this version and its latest predecessors, newest first
 * @param backupVersion the latest version that started a backup, or 0. A backup holds each shard's state before it adopted that version
 * @param cues the coming, current and recent ones
 */
public record VersionedSettings(
        long version,
        List<Long> changeIds,
        Settings values,
        long backupVersion,
        List<Cue> cues,
        RulesDeployment rules) {
    public static final VersionedSettings INITIAL =
            new VersionedSettings(0, List.of(), Settings.DEFAULT, 0, List.of(), RulesDeployment.NONE);

    public static final RecordCodec<VersionedSettings> CODEC = RecordCodec.of(VersionedSettings.class);

    public static final int MAX_CHANGE_ID_COUNT = 64;

    public VersionedSettings createSuccessor(long changeId, Settings newValues) {
        return new VersionedSettings(
                version + 1,
                Stream.concat(Stream.of(changeId), changeIds.stream())
                        .limit(MAX_CHANGE_ID_COUNT)
                        .toList(),
                newValues,
                backupVersion,
                cues,
                rules);
    }

    /** Returns the next version, which has the same values and starts a backup. */
    public VersionedSettings createBackupMarker(long changeId) {
        VersionedSettings successor = createSuccessor(changeId, values);
        return new VersionedSettings(successor.version, successor.changeIds, values, successor.version, cues, rules);
    }

    /** Returns the next version, which has the same values. */
    public VersionedSettings createWithCues(long changeId, List<Cue> newCues) {
        VersionedSettings successor = createSuccessor(changeId, values);
        return new VersionedSettings(successor.version, successor.changeIds, values, backupVersion, newCues, rules);
    }

    /** Returns the next version, which has the same values. */
    public VersionedSettings createDeployment(long changeId, RulesDeployment deployment) {
        VersionedSettings successor = createSuccessor(changeId, values);
        return new VersionedSettings(successor.version, successor.changeIds, values, backupVersion, cues, deployment);
    }

    public boolean isNewerThan(VersionedSettings other) {
        return version > other.version;
    }

    /** Returns whether {@code changeId} created {@code createdVersion}, which must be among the last {@link #MAX_CHANGE_ID_COUNT}. */
    public boolean includesChange(long createdVersion, long changeId) {
        long index = version - createdVersion;
        return index >= 0 && index < changeIds.size() && changeIds.get((int) index) == changeId;
    }
}
