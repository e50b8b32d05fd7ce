package dev.throng.replication.raft;

import dev.throng.replication.Replica;
import java.util.concurrent.TimeUnit;

/** Measures for how long a replica has had no working leader. Times are on the node's clock, stalls included. */
final class OutageTimer {
    /**
     * An outage ends once contacts have continued for this long. A leader that fails at once does not end it, and neither do the
     * messages that waited through a pause.
     */
    private static final long STABLE_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long MIN_OUTAGE_NS = TimeUnit.SECONDS.toNanos(1);

    private boolean hasContact;
    private long contactNs;
    private long resumedNs;
    private long outageNs = Replica.UNKNOWN_OUTAGE_NS;

    /** Reports a message from the leader, or that this replica leads with a quorum. */
    void onContact(long nowNs) {
        if (!hasContact || nowNs - contactNs >= MIN_OUTAGE_NS) {
            outageNs = getOutageNs(nowNs);
            resumedNs = nowNs;
        } else if (nowNs - resumedNs >= STABLE_NS) {
            outageNs = 0;
        }
        hasContact = true;
        contactNs = nowNs;
    }

    long getOutageNs(long nowNs) {
        return outageNs == Replica.UNKNOWN_OUTAGE_NS ? outageNs : outageNs + nowNs - contactNs;
    }
}
