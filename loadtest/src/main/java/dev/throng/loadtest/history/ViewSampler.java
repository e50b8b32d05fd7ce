package dev.throng.loadtest.history;

import dev.throng.loadtest.history.HistoryRecord.CrowdCells;
import dev.throng.loadtest.history.HistoryRecord.DeadlineKind;
import dev.throng.protocol.client.CrowdSummary;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.client.Tier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Records views at random times, for comparison with the bots' own positions, and times the crowd summary. */
final class ViewSampler {
    /** The time that a new view has to fill, and a new relation to show. */
    private static final long MAX_LAG_US = 1_250_000;

    private final Session session;
    private final Relations relations;
    private final ViewAudit view;
    private final SplittableRandom random;
    private long nextSampleUs;
    private long summaryUs;
    private long summaryReportedUs = Long.MIN_VALUE;
    private int sliceSalt;
    private @Nullable CrowdSummary summary;

    ViewSampler(Session session, Relations relations, ViewAudit view, SplittableRandom random) {
        this.session = session;
        this.relations = relations;
        this.view = view;
        this.random = random;
        sliceSalt = (int) (session.avatarId & session.history.sampling.viewMask());
    }

    /** Notes that the view starts empty. */
    void start(long nowUs) {
        nextSampleUs = nowUs + MAX_LAG_US + random.nextLong(session.history.sampling.viewIntervalUs());
        summaryUs = nowUs;
        summary = null;
    }

    /** Only the latest summary is ever sampled. */
    int[] allocateCrowdCounts(int length) {
        if (summary == null || summary.counts().length != length) {
            return new int[length];
        }
        Arrays.fill(summary.counts(), 0);
        return summary.counts();
    }

    void onCrowdSummary(CrowdSummary newSummary, long nowUs) {
        if (summaryReportedUs > summaryUs) {
            reportOverdueSummary(nowUs);
        }
        summary = newSummary;
        summaryUs = nowUs;
    }

    void poll(long nowUs) {
        if (session.wasAbsentSince(nowUs)) {
            summaryUs = nowUs;
            summary = null;
            return;
        }
        if (nowUs - Math.max(summaryUs, summaryReportedUs)
                > DeadlineKind.MAX_SUMMARY_AGE_US + session.getStallUs(nowUs)) {
            reportOverdueSummary(nowUs);
        }
        if (nowUs >= nextSampleUs && session.getStallUs(nowUs) <= 2 * Session.TICK_US) {
            long intervalUs = session.history.sampling.viewIntervalUs();
            nextSampleUs = nowUs + intervalUs / 2 + random.nextLong(intervalUs);
            view.checkAll(nowUs);
            recordView(nowUs);
        }
    }

    /** A wait is reported again as it grows, since a failure may exempt its start and not the rest. */
    private void reportOverdueSummary(long nowUs) {
        summaryReportedUs = nowUs;
        session.reportMissedDeadline(
                DeadlineKind.CROWD_SUMMARY_RATE, session.avatarId, summaryUs, "got no crowd summary");
    }

    /** Successive samples cover successive slices. */
    private void recordView(long nowUs) {
        Sampling sampling = session.history.sampling;
        var slice = new ViewSlice(sampling.viewMask(), sliceSalt++ & sampling.viewMask());
        List<Long> relatedIds = relations.findRelatedSince(nowUs - MAX_LAG_US);
        List<Long> pinnedIds = relations.findPinnedSince(nowUs - MAX_LAG_US);
        var firstTierIds = new ArrayList<Long>();
        var secondTierIds = new ArrayList<Long>();
        for (EntityView entity : view.getEntities()) {
            long id = entity.id();
            if (slice.contains(id) || entity.performer() || relations.isRelated(id) || pinnedIds.contains(id)) {
                (entity.tier() == Tier.FIRST ? firstTierIds : secondTierIds).add(id);
            }
        }
        List<CrowdCells> crowd = summary == null || random.nextInt(sampling.crowdSampleInterval()) != 0
                ? List.of()
                : List.of(new CrowdCells(
                        summaryUs,
                        summary.minX(),
                        summary.minY(),
                        Math.max(1, summary.cellSize()),
                        Math.max(1, summary.columnCount()),
                        Arrays.stream(summary.counts()).boxed().toList()));
        session.history.append(new HistoryRecord.ViewSample(
                session.avatarId, slice, firstTierIds, secondTierIds, relatedIds, pinnedIds, crowd));
    }
}
