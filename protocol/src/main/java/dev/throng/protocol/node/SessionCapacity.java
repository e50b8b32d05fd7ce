package dev.throng.protocol.node;

import java.util.Arrays;
import java.util.stream.IntStream;

/** How many avatars a set of gateways can serve. */
public final class SessionCapacity {
    private static final int TOLERATED_FAILURE_COUNT = 2;

    /** A small cluster survives its failures with slower frames, instead of leaving most of its capacity unused. */
    private static final double MAX_RESERVE_FRACTION = 0.25;

    private SessionCapacity() {}

    /**
     * Returns the sum of {@code gatewayCapacities} less a reserve for the failure of the two largest, which is at most a quarter. A single
     * gateway has no reserve. Without any, the limit is unknown, and it returns {@link Long#MAX_VALUE}.
     */
    public static long computeAdmissionLimit(IntStream gatewayCapacities) {
        long[] ascending = gatewayCapacities.sorted().asLongStream().toArray();
        if (ascending.length < TOLERATED_FAILURE_COUNT) {
            return ascending.length == 0 ? Long.MAX_VALUE : ascending[0];
        }
        long total = Arrays.stream(ascending).sum();
        long largest = Arrays.stream(ascending, ascending.length - TOLERATED_FAILURE_COUNT, ascending.length)
                .sum();
        return total - Math.min(largest, (long) (total * MAX_RESERVE_FRACTION));
    }
}
