package dev.throng.loadtest.run;

import static dev.throng.loadtest.run.SvgPlot.escape;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Renders the JSON report as one page that has no script and loads nothing. */
final class HtmlReport {
    /** A plot of the time series' {@code fieldNames}. */
    private record Plot(String title, List<String> fieldNames) {}

    private static final List<Plot> PLOTS = List.of(
            new Plot("Avatars", List.of("avatars")),
            new Plot("Regions, and the nodes that lead them", List.of("regions", "activeNodes")),
            new Plot("Input-to-visible latency (ms)", List.of("windowP99Ms", "p99Ms", "p50Ms")),
            new Plot("Latency at borders (ms)", List.of("p99Ms", "handoffP99Ms", "crossBorderP99Ms")),
            new Plot("Handoffs per second", List.of("handoffs", "repartitionMoves")),
            new Plot("Longest input delay and recovery (ms)", List.of("maxInputDelayMs", "maxRecoveryMs")),
            new Plot("Longest tick (ms)", List.of("maxTickMs")),
            new Plot("Server CPU (cores)", List.of("serverCpuSeconds")));

    private static final Set<String> NON_FIGURE_FIELD_NAMES =
            Set.of("formatVersion", "scenario", "verdict", "findings", "timeSeries", "events");

    private final StringBuilder html = new StringBuilder();

    private HtmlReport() {}

    static String render(JsonNode report, List<RunJournal.Event> events) throws IOException {
        var page = new HtmlReport();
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
        Stream.concat(PLOTS.stream(), report.path("venues").valueStream().flatMap(HtmlReport::listVenuePlots))
                .forEach(plot -> page.appendPlot(plot, report.path("timeSeries"), events));
        page.appendList(
                "Events",
                events.stream()
                        .map(event -> "%.1f s: %s".formatted(event.seconds(), event.description()))
                        .toList());
        page.html.append("<h2>Figures</h2>\n<table>\n");
        report.propertyStream()
                .filter(field -> !NON_FIGURE_FIELD_NAMES.contains(field.getKey()))
                .forEach(field -> page.appendFigures(field.getKey(), field.getValue()));
        return page.html + "</table>\n</html>\n";
    }

    private static Stream<Plot> listVenuePlots(JsonNode venue) {
        String name = venue.path("name").asText();
        return Stream.of(
                new Plot("Avatars in venue " + name, List.of("venue." + name + ".avatars")),
                new Plot("Nodes of venue " + name, List.of("venue." + name + ".nodes")));
    }

    private void appendList(String heading, List<String> items) {
        if (!items.isEmpty()) {
            html.append("<h2>%s</h2>\n<ul>\n".formatted(heading));
            items.forEach(item -> html.append("<li>%s</li>\n".formatted(escape(item))));
            html.append("</ul>\n");
        }
    }

    private void appendPlot(Plot plot, JsonNode rows, List<RunJournal.Event> events) {
        List<SvgPlot.Series> series = plot.fieldNames.stream()
                .map(name -> new SvgPlot.Series(name, getColumn(rows, name)))
                .toList();
        html.append(SvgPlot.draw(plot.title, getColumn(rows, "second"), series, events))
                .append('\n');
    }

    /** Appends one table row per value under {@code path}. */
    private void appendFigures(String path, JsonNode value) {
        if (value.isObject()) {
            value.forEachEntry((name, member) -> appendFigures(path + "." + name, member));
        } else if (value.path(0).isObject()) {
            for (int index = 0; index < value.size(); index++) {
                appendFigures("%s[%d]".formatted(path, index), value.get(index));
            }
        } else {
            String text = value.isTextual() ? value.asText() : value.toString();
            html.append("<tr><td>%s</td><td>%s</td></tr>\n".formatted(escape(path), escape(text)));
        }
    }

    private static double[] getColumn(JsonNode rows, String fieldName) {
        return rows.valueStream()
                .mapToDouble(row -> row.path(fieldName).asDouble(Double.NaN))
                .toArray();
    }

    private static String readStyle() throws IOException {
        try (InputStream input = Objects.requireNonNull(HtmlReport.class.getResourceAsStream("report.css"))) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
