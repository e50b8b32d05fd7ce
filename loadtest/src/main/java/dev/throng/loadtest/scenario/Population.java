package dev.throng.loadtest.scenario;

import java.util.List;

/**
 * Avatars that share a behaviour.
 *
 * @param voiceFraction the share of avatars that speak at any moment
 * @param offlineMemberFraction a party's further members that never log in, as a share of its size
 * @param distantMemberFraction the share of the members, after each group's first, that draw their own positions
 * @param roles the claim {@code roles} of the members' login tokens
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
        double offlineMemberFraction,
        double distantMemberFraction,
        boolean performer,
        List<String> roles,
        List<Step> steps) {
    /** A group size, and its relative share of the groups. */
    public record GroupSize(int size, double weight) {}

    public Population {
        groupSizes = List.copyOf(groupSizes);
        roles = List.copyOf(roles);
        steps = List.copyOf(steps);
    }

    /** Creates a population whose members are all online and together, and have no roles. */
    public Population(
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
        this(
                name,
                count,
                spawn,
                joinStartSeconds,
                joinDurationSeconds,
                groupSizes,
                actionsPerMinute,
                targetZipfExponent,
                voiceFraction,
                reconnectsPerHour,
                slowReaderFraction,
                0,
                0,
                performer,
                List.of(),
                steps);
    }
}
