package dev.throng.loadtest.history;

import dev.throng.protocol.client.EntityView;
import org.agrona.collections.LongArrayList;

/** One observer's wait for the effect of one subject's next input. The subject's thread sets the volatile fields. */
final class LatencyProbe {
    static final long UNKNOWN = Long.MAX_VALUE;

    final Session subject;
    final long createdUs;
    final int weight;
    final boolean related;

    /** Pairs of a version and the time at which the observer got it. */
    final LongArrayList arrivals = new LongArrayList();

    volatile long sendLagUs;
    volatile long dueUs = UNKNOWN;
    volatile long effectVersion = UNKNOWN;

    /** When the subject left the observer's first tier. */
    long exitUs = UNKNOWN;

    int subjectRegionId;

    LatencyProbe(Session subject, long createdUs, int weight, boolean related) {
        this.subject = subject;
        this.createdUs = createdUs;
        this.weight = weight;
        this.related = related;
    }

    /** Notes the subject as the observer's first tier has it at {@code nowUs}. */
    void addSighting(EntityView entity, long nowUs) {
        if (arrivals.isEmpty() || entity.version() > arrivals.getLong(arrivals.size() - 2)) {
            arrivals.addLong(entity.version());
            arrivals.addLong(nowUs);
            subjectRegionId = entity.regionId();
        }
    }

    /** Returns when the observer got the version with the input, or {@link #UNKNOWN}. */
    long findArrivalUs() {
        long version = effectVersion;
        for (int index = 0; index < arrivals.size(); index += 2) {
            if (arrivals.getLong(index) >= version) {
                return arrivals.getLong(index + 1);
            }
        }
        return UNKNOWN;
    }
}
