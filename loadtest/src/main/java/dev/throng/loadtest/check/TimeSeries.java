package dev.throng.loadtest.check;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One row of values per second of the run. Concurrent checks may update it. */
@SuppressWarnings("EnumOrdinal") // The ordinal is the index in a row.
final class TimeSeries {
    private static final Metric[] METRICS = Metric.values();

    private final List<double[]> rows = new ArrayList<>();
    private final Map<String, Map<Integer, Double>> namedColumns = new TreeMap<>();

    static double round(double value) {
        return BigDecimal.valueOf(value).setScale(6, RoundingMode.HALF_EVEN).doubleValue();
    }

    void add(Metric metric, long timeUs, long count) {
        add(metric, timeUs, (double) count);
    }

    synchronized void add(Metric metric, long timeUs, double value) {
        getRow(Run.toSecond(timeUs))[metric.ordinal()] += value;
    }

    synchronized void raise(Metric metric, long timeUs, double value) {
        double[] row = getRow(Run.toSecond(timeUs));
        row[metric.ordinal()] = Math.max(row[metric.ordinal()], value);
    }

    synchronized void set(Metric metric, int second, double value) {
        getRow(second)[metric.ordinal()] = value;
    }

    /** Sets a value in a column whose name depends on the scenario. */
    synchronized void set(String column, int second, double value) {
        getRow(second);
        namedColumns.computeIfAbsent(column, _ -> new HashMap<>()).put(second, value);
    }

    /** Returns the sum over the seconds from {@code startSecond} up to but excluding {@code endSecond}. */
    synchronized double sum(Metric metric, int startSecond, int endSecond) {
        return getRows(startSecond, endSecond).stream()
                .mapToDouble(row -> row[metric.ordinal()])
                .sum();
    }

    synchronized double findMax(Metric metric, int startSecond, int endSecond) {
        return getRows(startSecond, endSecond).stream()
                .mapToDouble(row -> row[metric.ordinal()])
                .max()
                .orElse(0);
    }

    long getTotal(Metric metric) {
        return Math.round(sum(metric, 0, rows.size()));
    }

    double getMax(Metric metric) {
        return findMax(metric, 0, rows.size());
    }

    List<Map<String, Number>> toRows() {
        var result = new ArrayList<Map<String, Number>>();
        for (double[] row : rows) {
            int second = result.size();
            var values = new LinkedHashMap<String, Number>();
            values.put("second", second);
            for (Metric metric : METRICS) {
                values.put(metric.key, toNumber(row[metric.ordinal()]));
            }
            namedColumns.forEach((name, column) -> values.put(name, toNumber(column.getOrDefault(second, 0.0))));
            result.add(values);
        }
        return result;
    }

    private static Number toNumber(double value) {
        if (value == Math.rint(value)) {
            return Math.round(value);
        }
        return round(value);
    }

    private List<double[]> getRows(int startSecond, int endSecond) {
        int start = Math.clamp(startSecond, 0, rows.size());
        return rows.subList(start, Math.clamp(endSecond, start, rows.size()));
    }

    private double[] getRow(int second) {
        while (rows.size() <= second) {
            rows.add(new double[METRICS.length]);
        }
        return rows.get(second);
    }
}
