package dev.throng.protocol.telemetry;

import java.math.BigInteger;

/**
 * The CPUs that a process may use.
 *
 * @param affinityMask the allowed CPUs as a hexadecimal bit mask, or "0" where the operating system does not report it
 * @param processorCount the number of those CPUs, or the container's CPU limit if that is less
 */
public record CpuAllocation(String affinityMask, int processorCount) {
    public static final CpuAllocation UNKNOWN = new CpuAllocation("0", 0);

    public CpuAllocation {
        if (!affinityMask.matches("\\p{XDigit}+")) {
            throw new IllegalArgumentException("affinityMask=%s must be hexadecimal".formatted(affinityMask));
        }
    }

    /** Returns the allocation of two processes on one machine. */
    public CpuAllocation plus(CpuAllocation other) {
        return new CpuAllocation(parseMask().or(other.parseMask()).toString(16), processorCount + other.processorCount);
    }

    public int countCores() {
        return Math.min(parseMask().bitCount(), processorCount);
    }

    private BigInteger parseMask() {
        return new BigInteger(affinityMask, 16);
    }
}
