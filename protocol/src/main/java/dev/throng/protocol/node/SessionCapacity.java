package dev.throng.protocol.node;

import java.util.Arrays;
import java.util.stream.IntStream;

/** How many avatars a set of gateways can serve. */
public final class SessionCapacity {
    private static final int TOLERATED_FAILURE_COUNT = 2;

    private SessionCapacity() {}

    /**
     * Returns the sum of {@code gatewayCapacities} without the two largest, but at least the smallest. Without any, the limit is
     * unknown, and it returns {@link Long#MAX_VALUE}.
     */
    public static long computeAdmissionLimit(IntStream gatewayCapacities) {
        int[] ascending = gatewayCapacities.sorted().toArray();
        return ascending.length == 0
                ? Long.MAX_VALUE
                : Arrays.stream(ascending)
                        .limit(Math.max(1, ascending.length - TOLERATED_FAILURE_COUNT))
                        .asLongStream()
                        .sum();
    }
}
