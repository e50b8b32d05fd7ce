package dev.throng.loadtest.run;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Draws series over time as an SVG element, styled by the classes of report.html. */
final class SvgPlot {
    private static final int WIDTH = 900;
    private static final int HEIGHT = 190;
    private static final int LEFT = 64;
    private static final int RIGHT = WIDTH - 20;
    private static final int TOP = 30;
    private static final int BOTTOM = HEIGHT - 24;

    /** One value per time of the plot. NaN leaves a gap. */
    record Series(String name, double[] values) {}

    private final StringBuilder svg = new StringBuilder();
    private final double maxSeconds;
    private final double maxValue;

    private SvgPlot(double maxSeconds, double maxValue) {
        this.maxSeconds = maxSeconds;
        this.maxValue = maxValue;
    }

    /** Draws {@code series} over {@code seconds}, with a shaded warm-up and a vertical line at each event. */
    static String draw(
            String title, double[] seconds, double warmupSeconds, List<Series> series, List<RunJournal.Event> events) {
        double largestValue = series.stream()
                .flatMapToDouble(line -> Arrays.stream(line.values))
                .filter(Double::isFinite)
                .reduce(4, Math::max);
        double valueStep = getAxisStep(largestValue / 4);
        var plot = new SvgPlot(
                Arrays.stream(seconds).reduce(1, Math::max), Math.ceil(largestValue / valueStep) * valueStep);
        plot.append("<svg viewBox=\"0 0 %d %d\" role=\"img\" aria-label=\"%s\">", WIDTH, HEIGHT, escape(title));
        plot.append("<text class=\"title\" x=\"%d\" y=\"16\">%s</text>", LEFT, escape(title));
        plot.append(
                "<path class=\"warmup\" d=\"M%d %dH%.1fV%dH%dz\"><title>warm-up</title></path>",
                LEFT, TOP, plot.toX(warmupSeconds), BOTTOM, LEFT);
        plot.drawLegend(series);
        plot.drawAxes(valueStep);
        events.forEach(plot::drawEvent);
        for (int index = 0; index < series.size(); index++) {
            plot.drawSeries(seconds, series.get(index), index);
        }
        return plot.svg + "</svg>";
    }

    /** Escapes {@code text} for an element or a quoted attribute. */
    static String escape(String text) {
        return text.replace("&", "&amp;")
                .replace("<", "&lt;")
                .replace(">", "&gt;")
                .replace("\"", "&quot;");
    }

    private void drawAxes(double valueStep) {
        for (int index = 0; index * valueStep <= maxValue; index++) {
            double y = toY(index * valueStep);
            append("<path class=\"grid\" d=\"M%d %.1fH%d\"/>", LEFT, y, RIGHT);
            append(
                    "<text x=\"%d\" y=\"%.1f\" text-anchor=\"end\">%s</text>",
                    LEFT - 8, y + 4, formatLabel(index * valueStep));
        }
        double timeStep = getAxisStep(maxSeconds / 10);
        for (int index = 0; index * timeStep <= maxSeconds; index++) {
            append(
                    "<text x=\"%.1f\" y=\"%d\" text-anchor=\"middle\">%s s</text>",
                    toX(index * timeStep), BOTTOM + 17, formatLabel(index * timeStep));
        }
    }

    private void drawEvent(RunJournal.Event event) {
        append(
                "<path class=\"event\" d=\"M%.1f %dV%d\"><title>%s</title></path>",
                toX(event.seconds()), TOP, BOTTOM, escape(event.description()));
    }

    private void drawLegend(List<Series> series) {
        append("<text x=\"%d\" y=\"16\" text-anchor=\"end\">", RIGHT);
        for (int index = 0; index < series.size(); index++) {
            append("<tspan class=\"series%d\" dx=\"16\">%s</tspan>", index, escape(series.get(index).name));
        }
        svg.append("</text>");
    }

    /** A value between two gaps is a segment of length 0, which the round line cap shows as a dot. */
    private void drawSeries(double[] seconds, Series series, int seriesIndex) {
        append("<path class=\"line series%d\" d=\"", seriesIndex);
        for (int index = 0; index < seconds.length; index++) {
            if (Double.isFinite(series.values[index])) {
                boolean connected = index > 0 && Double.isFinite(series.values[index - 1]);
                append(connected ? "L%.1f %.1f" : "M%.1f %.1fh0", toX(seconds[index]), toY(series.values[index]));
            }
        }
        svg.append("\"/>");
    }

    private double toX(double seconds) {
        return LEFT + (RIGHT - LEFT) * Math.clamp(seconds / maxSeconds, 0, 1);
    }

    private double toY(double value) {
        return BOTTOM - (BOTTOM - TOP) * value / maxValue;
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
    private void append(String format, Object... arguments) {
        svg.append(String.format(Locale.ROOT, format, arguments));
    }

    /** Returns the smallest of 1, 2 and 5 times a power of ten that is at least {@code minStep}. */
    private static double getAxisStep(double minStep) {
        double power = Math.pow(10, Math.floor(Math.log10(minStep)));
        double mantissa = minStep / power;
        return power * (mantissa <= 1 ? 1 : mantissa <= 2 ? 2 : mantissa <= 5 ? 5 : 10);
    }

    private static String formatLabel(double value) {
        return new BigDecimal(value, new MathContext(6)).stripTrailingZeros().toPlainString();
    }
}
