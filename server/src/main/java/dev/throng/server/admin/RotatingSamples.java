package dev.throng.server.admin;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/** The latest answers of servers. Each refresh asks a bounded number, those with the oldest answers first. */
final class RotatingSamples<T> {
    /** After this long without a refresh, the answers are too old to show. */
    private static final long IDLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    private final int maxPollCount;
    private final Function<List<String>, List<T>> fetcher;

    /** Oldest first. */
    private final LinkedHashMap<String, T> samplesByAddress = new LinkedHashMap<>();

    private long refreshNs;

    /** {@code fetcher} returns one answer for each address. */
    RotatingSamples(int maxPollCount, Function<List<String>, List<T>> fetcher) {
        this.maxPollCount = maxPollCount;
        this.fetcher = fetcher;
    }

    /** Returns the answers in the order of {@code addresses}, without those that have not been asked yet. */
    Map<String, T> refreshSamples(List<String> addresses, long nowNs) {
        samplesByAddress.keySet().retainAll(nowNs - refreshNs < IDLE_TIMEOUT_NS ? Set.copyOf(addresses) : Set.of());
        refreshNs = nowNs;
        List<String> polled = Stream.concat(
                        addresses.stream().filter(address -> !samplesByAddress.containsKey(address)),
                        samplesByAddress.keySet().stream())
                .limit(maxPollCount)
                .toList();
        Iterator<T> answers = fetcher.apply(polled).iterator();
        polled.forEach(address -> samplesByAddress.putLast(address, answers.next()));
        Map<String, T> ordered = new LinkedHashMap<>();
        addresses.forEach(address -> ordered.compute(address, (_, _) -> samplesByAddress.get(address)));
        return ordered;
    }
}
