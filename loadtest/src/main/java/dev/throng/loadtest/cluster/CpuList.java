package dev.throng.loadtest.cluster;

import dev.throng.server.UsageException;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A set of CPUs in the format of {@code taskset -c}, such as {@code 0-3,8}. */
public record CpuList(String text, int count) {
    private static final Pattern RANGE = Pattern.compile("(\\d{1,4})(?:-(\\d{1,4}))?");

    /** Parses the value of the option {@code optionName}. */
    public static CpuList parse(String optionName, String text) {
        var cpus = new BitSet();
        for (String range : text.split(",", -1)) {
            Matcher matcher = RANGE.matcher(range);
            int first = matcher.matches() ? Integer.parseInt(matcher.group(1)) : -1;
            int last = first >= 0 && matcher.group(2) != null ? Integer.parseInt(matcher.group(2)) : first;
            if (first < 0 || last < first) {
                throw new UsageException("%s=%s must be a CPU list such as 0-3,8".formatted(optionName, text));
            }
            cpus.set(first, last + 1);
        }
        return new CpuList(text, cpus.cardinality());
    }
}
