package dev.throng.replication.raft;

/** The events that a host counts. */
enum Counter {
    APPLIED_ENTRIES("raftAppliedEntries"),
    ELECTIONS_STARTED("raftElectionsStarted"),
    ELECTIONS_WON("raftElectionsWon"),
    RECOVERY_ELECTIONS_WON("raftRecoveryElectionsWon"),
    QUORUM_LOSSES("raftQuorumLosses"),
    LATE_HEARTBEATS("raftLateHeartbeats"),
    TRANSFERS_STARTED("raftTransfersStarted"),
    LOG_TRUNCATIONS("raftLogTruncations"),
    REJOINS("raftRejoins"),
    LEARNERS_ADDED("raftLearnersAdded"),
    LEARNERS_PROMOTED("raftLearnersPromoted"),
    MEMBERS_REMOVED("raftMembersRemoved"),
    REPLICAS_DELETED("raftReplicasDeleted"),
    CORRUPT_REPLICAS("raftCorruptReplicas"),
    CHECKPOINTS("raftCheckpoints"),
    SNAPSHOT_TRANSFERS("raftSnapshotTransfers"),
    SNAPSHOTS_INSTALLED("raftSnapshotsInstalled"),
    MALFORMED_BATCHES("raftMalformedBatches");

    final String metricName;

    Counter(String metricName) {
        this.metricName = metricName;
    }
}
