package dev.throng.loadtest.run;

import static dev.throng.loadtest.run.SvgPlot.escape;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.throng.loadtest.check.Report;
import dev.throng.loadtest.check.StageReport;
import dev.throng.loadtest.check.StageTables;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Renders the JSON report as one page that has no script and loads nothing. */
final class HtmlReport {
    /** A column of the time series, and its name in the legend. */
    private record Line(String fieldName, String label) {}

    private record Plot(String title, boolean withGoal, List<Line> lines) {
        Plot(String title, Line... lines) {
            this(title, false, List.of(lines));
        }
    }

    private static final List<Plot> MAIN_PLOTS = List.of(
            new Plot("Avatars", new Line("avatars", "online")),
            new Plot(
                    "Regions",
                    new Line("regions", "regions"),
                    new Line("leaves", "leaves"),
                    new Line("activeNodes", "nodes that lead them")),
            new Plot(
                    "Input-to-visible latency (ms)",
                    true,
                    List.of(
                            new Line("windowP99Ms", "p99 of the last 10 s"),
                            new Line("p99Ms", "p99"),
                            new Line("p50Ms", "p50"))));
    private static final List<Plot> DETAIL_PLOTS = List.of(
            new Plot(
                    "Latency at borders, p99 (ms)",
                    true,
                    List.of(
                            new Line("p99Ms", "overall"),
                            new Line("handoffP99Ms", "in a handoff"),
                            new Line("crossBorderP99Ms", "across a border"))),
            new Plot(
                    "Handoffs per second",
                    new Line("handoffs", "all"),
                    new Line("repartitionMoves", "repartition moves")),
            new Plot(
                    "Longest wait (ms)",
                    new Line("maxInputDelayMs", "input delay"),
                    new Line("maxRecoveryMs", "recovery")),
            new Plot("Longest tick (ms)", new Line("maxTickMs", "any node")),
            createStagePlot("Input stages", "sessionLag", "input", "batchDelay", "transit"),
            createStagePlot("Leader stages", "tickWait", "proposalDelay", "commit", "fsync"),
            createStagePlot("Output stages", "stream", "build", "send", "botRead"),
            new Plot(
                    "Highest share of any process",
                    new Line("usage.busy.max", "busy thread"),
                    new Line("usage.runQueue.max", "run queue"),
                    new Line("usage.gcPause.max", "GC pause"),
                    new Line("usage.steal.max", "steal")),
            new Plot("Server CPU (cores)", new Line("serverCpuSeconds", "all nodes")),
            new Plot("Lag of the bots behind their schedule (ms)", new Line("botLagP99Ms", "p99")));
    private static final Set<String> NON_FIGURE_FIELD_NAMES = Set.of(
            "formatVersion", "scenario", "verdict", "unchecked", "findings", "warmupMisses", "timeSeries", "events");

    /** By key of the report's {@code unchecked}, the paths of the figures that depend on it, besides its violations. */
    private static final Map<String, List<String>> DEPENDENT_PATHS = Map.of(
            "P7",
            List.of("repartitionMoves", "splits", "merges", "peakRegions", "finalRegions", "tickOverruns", "maxTickMs"),
            "P8",
            List.of("maxNeighbourSkewMs"),
            Report.LATENCY,
            List.of("latencyGoalMet", "latencyMs.worstWindowP99"));

    private final StringBuilder html = new StringBuilder();
    private final Map<String, String> uncheckedReasonsByPath = new HashMap<>();

    private HtmlReport(JsonNode unchecked) {
        unchecked.forEachEntry((name, reason) -> {
            uncheckedReasonsByPath.put("violations." + name, reason.asText());
            DEPENDENT_PATHS
                    .getOrDefault(name, List.of())
                    .forEach(path -> uncheckedReasonsByPath.put(path, reason.asText()));
        });
    }

    static String render(JsonNode report, List<RunJournal.Event> events) throws IOException {
        var page = new HtmlReport(report.path("unchecked"));
        page.html.append("""
                <!doctype html>
                <html lang="en">
                <meta charset="utf-8">
                <meta name="viewport" content="width=device-width, initial-scale=1">
                <title>Throng: %1$s</title>
                <style>%3$s</style>
                <h1>%1$s <span class="%2$s">%2$s</span></h1>
                """.formatted(
                        escape(report.path("scenario").asText()),
                        escape(report.path("verdict").asText()),
                        readStyle()));
        page.appendList(
                "Findings",
                report.path("findings").valueStream().map(JsonNode::asText).toList());
        page.appendList(
                "Missed in the warm-up",
                report.path("warmupMisses")
                        .valueStream()
                        .map(kind -> "%s, %d times: %s"
                                .formatted(
                                        kind.path("promise").asText(),
                                        kind.path("count").asLong(),
                                        kind.path("pattern").asText()))
                        .toList());
        page.appendList(
                "Unchecked",
                report.path("unchecked")
                        .propertyStream()
                        .map(field -> field.getKey() + ": " + field.getValue().asText())
                        .toList());
        List<Plot> venuePlots = report.path("venues")
                .valueStream()
                .flatMap(HtmlReport::listVenuePlots)
                .toList();
        Stream.of(MAIN_PLOTS, venuePlots, DETAIL_PLOTS)
                .flatMap(List::stream)
                .forEach(plot -> page.appendPlot(plot, report, events));
        page.appendList(
                "Events",
                events.stream()
                        .map(event -> "%.1f s: %s".formatted(event.seconds(), event.description()))
                        .toList());
        page.appendStages(report.path("stages"));
        page.html.append("<h2>Figures</h2>\n<table>\n");
        report.propertyStream()
                .filter(field -> !NON_FIGURE_FIELD_NAMES.contains(field.getKey()))
                .filter(field -> !field.getKey().equals("stages"))
                .forEach(field -> page.appendFigures(field.getKey(), field.getValue()));
        return page.html + "</table>\n</html>\n";
    }

    private static Stream<Plot> listVenuePlots(JsonNode venue) {
        String name = venue.path("name").asText();
        return Stream.of(
                new Plot("Crowd in the venue of " + name, new Line("venue." + name + ".avatars", "avatars")),
                new Plot("Servers of the venue of " + name, new Line("venue." + name + ".nodes", "nodes")));
    }

    private static Plot createStagePlot(String title, String... stages) {
        return new Plot(
                title + ", p99 (ms)",
                false,
                Stream.of(stages)
                        .map(stage -> new Line("stage." + stage + ".p99Ms", stage))
                        .toList());
    }

    private void appendStages(JsonNode stages) {
        if (!stages.path("windows").isEmpty()) {
            List<String> lines = StageTables.formatLines(new ObjectMapper().convertValue(stages, StageReport.class));
            html.append("<h2>Latency by stage</h2>\n<pre>%s</pre>\n".formatted(escape(String.join("\n", lines))));
        }
    }

    private void appendList(String heading, List<String> items) {
        if (!items.isEmpty()) {
            html.append("<h2>%s</h2>\n<ul>\n".formatted(heading));
            items.forEach(item -> html.append("<li>%s</li>\n".formatted(escape(item))));
            html.append("</ul>\n");
        }
    }

    private void appendPlot(Plot plot, JsonNode report, List<RunJournal.Event> events) {
        JsonNode rows = report.path("timeSeries");
        List<SvgPlot.Series> series = new ArrayList<>();
        plot.lines.forEach(line -> series.add(new SvgPlot.Series(line.label, getColumn(rows, line.fieldName))));
        if (plot.withGoal) {
            var goalMs = new double[rows.size()];
            Arrays.fill(goalMs, report.path("latencyGoalMs").asDouble());
            series.add(new SvgPlot.Series("goal", goalMs));
        }
        html.append(SvgPlot.draw(
                        plot.title,
                        getColumn(rows, "second"),
                        report.path("warmupSeconds").asDouble(),
                        series,
                        events))
                .append('\n');
    }

    /** Appends one table row per value under {@code path}. */
    private void appendFigures(String path, JsonNode value) {
        // A leaf takes one row.
        if (value.isObject() && !value.has("bounds")) {
            value.forEachEntry((name, member) -> appendFigures(path + "." + name, member));
        } else if (value.path(0).isObject()) {
            for (int index = 0; index < value.size(); index++) {
                appendFigures("%s[%d]".formatted(path, index), value.get(index));
            }
        } else {
            String text = value.isTextual() ? value.asText() : value.toString();
            String reason = uncheckedReasonsByPath.get(path);
            if (reason != null && value.doubleValue() == 0) {
                text = "unchecked: " + reason;
            }
            html.append("<tr><td>%s</td><td>%s</td></tr>\n".formatted(escape(path), escape(text)));
        }
    }

    /** A wait of 0 stands for a second without samples, so it becomes a gap. Only the bots' lag can really be 0. */
    private static double[] getColumn(JsonNode rows, String fieldName) {
        return rows.valueStream()
                .mapToDouble(row -> row.path(fieldName).asDouble(Double.NaN))
                .map(value ->
                        value == 0 && fieldName.endsWith("Ms") && !fieldName.equals("botLagP99Ms") ? Double.NaN : value)
                .toArray();
    }

    private static String readStyle() throws IOException {
        try (InputStream input = Objects.requireNonNull(HtmlReport.class.getResourceAsStream("report.css"))) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
