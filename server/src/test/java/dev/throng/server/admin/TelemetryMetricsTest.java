package dev.throng.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.telemetry.Stage;
import dev.throng.protocol.telemetry.StageRecorder;
import dev.throng.protocol.telemetry.Telemetry;
import dev.throng.protocol.telemetry.Telemetry.Usage;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class TelemetryMetricsTest {
    private final TelemetryMetrics metrics = new TelemetryMetrics();
    private final StageRecorder stages = new StageRecorder();

    @Test
    void exportsCumulativeHistogramsAndRecentShares() throws IOException {
        stages.recordDuration(Stage.COMMIT, 3_000_000, 2);
        assertThat(scrapeMetrics(10_000_000, 1_000_000))
                .contains("throng_usage_ratio{kind=\"busy\",thread=\"world\"} 0.1\n");
        stages.recordDuration(Stage.COMMIT, 9_000_000_000L, 1);

        assertThat(scrapeMetrics(12_000_000, 2_500_000).lines())
                .contains(
                        "throng_stage_seconds_bucket{stage=\"commit\",le=\"0.002\"} 0",
                        "throng_stage_seconds_bucket{stage=\"commit\",le=\"0.004\"} 2",
                        "throng_stage_seconds_bucket{stage=\"commit\",le=\"4.096\"} 2",
                        "throng_stage_seconds_bucket{stage=\"commit\",le=\"+Inf\"} 3",
                        "throng_stage_seconds_sum{stage=\"commit\"} 9.006",
                        "throng_usage_seconds_total{kind=\"busy\",thread=\"world\"} 2.5",
                        "throng_usage_ratio{kind=\"busy\",thread=\"world\"} 0.75");
    }

    private String scrapeMetrics(long elapsedUs, long busyUs) throws IOException {
        var telemetry = new Telemetry(
                elapsedUs, StageRecorder.readHistograms(stages), List.of(new Usage(Usage.BUSY, "world", busyUs)));
        var bytes = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(bytes, new MetricSnapshots(metrics.convert(telemetry)));
        return bytes.toString(StandardCharsets.UTF_8);
    }
}
