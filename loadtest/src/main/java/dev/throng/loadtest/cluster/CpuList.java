package dev.throng.loadtest.cluster;

import dev.throng.server.UsageException;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A set of CPUs, in ascending order. */
public record CpuList(List<Integer> ids) {
    private static final Pattern RANGE = Pattern.compile("(\\d{1,4})(?:-(\\d{1,4}))?");

    /** Parses the value of the option {@code optionName} in the format of {@code taskset -c}, such as {@code 0-3,8}. */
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
        return new CpuList(cpus.stream().boxed().toList());
    }

    /** As {@link #parse}, but returns null for an option that was not given. */
    public static @Nullable CpuList parseOptional(String optionName, @Nullable String text) {
        return text == null ? null : parse(optionName, text);
    }

    public int count() {
        return ids.size();
    }

    /** Returns the argument of {@code taskset -c}. */
    public String text() {
        return ids.stream().map(String::valueOf).collect(Collectors.joining(","));
    }
}
