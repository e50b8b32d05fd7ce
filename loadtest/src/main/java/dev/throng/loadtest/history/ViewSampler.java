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

/** Records whole views at random times, for comparison with the bots' own positions, and times the crowd summary. */
final class ViewSampler {
    /** One second, and the time that a frame may take. A new view has as long to fill. */
    private static final long MAX_LAG_US = 1_250_000;

    private static final int SAMPLES_PER_CROWD_SAMPLE = 10;

    private final Session session;
    private final Relations relations;
    private final ViewAudit view;
    private final SplittableRandom random;
    private long nextSampleUs;
    private long summaryUs;
    private boolean summaryOverdue;
    private @Nullable CrowdSummary summary;

    ViewSampler(Session session, Relations relations, ViewAudit view, SplittableRandom random) {
        this.session = session;
        this.relations = relations;
        this.view = view;
        this.random = random;
    }

    /** Notes that the view starts empty. */
    void start(long nowUs) {
        nextSampleUs = nowUs + MAX_LAG_US + random.nextLong(session.history.sampling.viewIntervalUs());
        summaryUs = nowUs;
        summaryOverdue = false;
        summary = null;
    }

    void onCrowdSummary(CrowdSummary newSummary, long nowUs) {
        summary = newSummary;
        summaryUs = nowUs;
        summaryOverdue = false;
    }

    void poll(long nowUs) {
        if (session.wasAbsentSince(nowUs)) {
            summaryUs = nowUs;
            summary = null;
            return;
        }
        if (!summaryOverdue && nowUs - summaryUs > MAX_LAG_US + session.getStallUs(nowUs)) {
            summaryOverdue = true;
            session.reportMissedDeadline(
                    DeadlineKind.CROWD_SUMMARY_RATE, session.avatarId, summaryUs, "got no crowd summary");
        }
        if (nowUs >= nextSampleUs) {
            nextSampleUs = nowUs + random.nextLong(2 * session.history.sampling.viewIntervalUs());
            view.checkAll(nowUs);
            if (session.getStallUs(nowUs) <= 2 * Session.TICK_US) {
                recordView(nowUs);
            }
        }
    }

    private void recordView(long nowUs) {
        var firstTierIds = new ArrayList<Long>();
        var secondTierIds = new ArrayList<Long>();
        for (EntityView entity : view.getEntities()) {
            (entity.tier() == Tier.FIRST ? firstTierIds : secondTierIds).add(entity.id());
        }
        List<CrowdCells> crowd = summary == null || random.nextInt(SAMPLES_PER_CROWD_SAMPLE) != 0
                ? List.of()
                : List.of(new CrowdCells(
                        summaryUs,
                        summary.minX(),
                        summary.minY(),
                        Math.max(1, summary.cellSize()),
                        Math.max(1, summary.columnCount()),
                        Arrays.stream(summary.counts()).boxed().toList()));
        session.history.append(new HistoryRecord.ViewSample(
                session.avatarId, firstTierIds, secondTierIds, relations.findRelatedSince(nowUs - MAX_LAG_US), crowd));
    }
}
