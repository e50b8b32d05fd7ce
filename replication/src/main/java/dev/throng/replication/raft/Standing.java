package dev.throng.replication.raft;

/** What a replica's votes and acknowledgements are worth. The ordinal is the wire value: append only. */
enum Standing {
    /** The node has no replica, or one that has never counted. */
    EMPTY,
    /** The replica counted in an earlier run of the process, but its disk may be an old copy. */
    RESTARTED,
    /** The replica has caught up to an entry that names this incarnation. It votes and counts toward commit. */
    COUNTED
}
