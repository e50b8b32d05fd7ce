package dev.throng.loadtest.run;

import dev.throng.loadtest.scenario.AreaShards;
import dev.throng.loadtest.scenario.Plan;
import dev.throng.loadtest.scenario.PlannedGroup;
import java.util.List;

/**
 * One of the load machines of a run.
 *
 * @param weights each machine's relative share of the avatars
 */
public record Machine(int index, List<Double> weights) {
    static final Machine ONLY = new Machine(0, List.of(1.0));

    public Machine {
        weights = List.copyOf(weights);
    }

    /** Returns this machine's share of {@code avatarCount}. Its groups are whole, so their avatars differ from it slightly. */
    int estimateAvatarCount(int avatarCount) {
        return (int) Math.ceil(avatarCount
                * weights.get(index)
                / weights.stream().mapToDouble(Double::doubleValue).sum());
    }

    List<PlannedGroup> selectGroups(Plan plan) {
        return AreaShards.selectShard(plan.getGroups(), weights, index);
    }
}
