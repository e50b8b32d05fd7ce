package dev.throng.protocol.settings;

import java.util.List;
import java.util.stream.Stream;

/**
 * The rules that a cluster runs.
 *
 * @param converter the latest jar with the greatest state version that has ever run. Only it knows every layout that is stored
 */
public record RulesDeployment(RulesVersion active, RulesVersion converter) {
    /** No jar has been deployed, so each node runs that of its option. */
    public static final RulesDeployment NONE = new RulesDeployment(RulesVersion.NONE, RulesVersion.NONE);

    public RulesDeployment withActive(RulesVersion jar) {
        return new RulesDeployment(jar, jar.stateVersion() >= converter.stateVersion() ? jar : converter);
    }

    public List<Long> listRulesIds() {
        return Stream.of(active.rulesId(), converter.rulesId())
                .filter(rulesId -> rulesId != 0)
                .distinct()
                .toList();
    }
}
