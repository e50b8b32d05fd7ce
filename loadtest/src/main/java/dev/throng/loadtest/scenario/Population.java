package dev.throng.loadtest.scenario;

import java.util.List;

/**
 * Avatars that share a behaviour.
 *
 * @param voiceFraction the share of avatars that speak at any moment
 * @param steps in order of {@link Step#atSeconds}
 */
public record Population(
        String name,
        int count,
        Area spawn,
        double joinStartSeconds,
        double joinDurationSeconds,
        List<GroupSize> groupSizes,
        ActionRates actionsPerMinute,
        double targetZipfExponent,
        double voiceFraction,
        double reconnectsPerHour,
        double slowReaderFraction,
        boolean performer,
        List<Step> steps) {
    /** A group size, and its relative share of the groups. */
    public record GroupSize(int size, double weight) {}

    public Population {
        groupSizes = List.copyOf(groupSizes);
        steps = List.copyOf(steps);
    }
}
