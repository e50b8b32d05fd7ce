package dev.throng.gateway;

import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.client.GatewayMessage.Redirect;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The redirects that a gateway sends until its next plan.
 *
 * @param loginTargets where new logins go instead
 * @param isShedding whether the gateway is late and a better one has headroom
 */
record RedirectPlan(List<Redirect> redirects, List<Endpoint> loginTargets, boolean isShedding) {
    static final RedirectPlan EMPTY = new RedirectPlan(List.of(), List.of(), false);

    /** Balancing fills particular gateways, so its redirects have no alternatives. */
    static RedirectPlan planBalancing(List<Endpoint> targets, List<Endpoint> loginTargets) {
        return new RedirectPlan(
                targets.stream().map(target -> new Redirect(target, List.of())).toList(), loginTargets, false);
    }

    /** Distributes {@code redirectCount} sessions over {@code targets} in proportion to their headroom. */
    static RedirectPlan planShedding(List<PeerComparison.Target> targets, int redirectCount, RandomGenerator random) {
        // Standbys are distributed without regard to headroom, so an alternative needs enough for twice an equal share.
        List<Integer> alternativeIds = targets.stream()
                .filter(target -> target.headroom() >= Math.min(redirectCount, 2 * redirectCount / targets.size()))
                .map(target -> target.endpoint().nodeId())
                .toList();
        long totalHeadroom = PeerComparison.sumHeadroom(targets);
        long cumulativeHeadroom = 0;
        double roundingOffset = random.nextDouble();
        List<Redirect> redirects = new ArrayList<>();
        for (PeerComparison.Target target : targets) {
            cumulativeHeadroom += target.headroom();
            int endIndex = (int) ((double) redirectCount * cumulativeHeadroom / totalHeadroom + roundingOffset);
            redirects.addAll(
                    Collections.nCopies(endIndex - redirects.size(), new Redirect(target.endpoint(), alternativeIds)));
        }
        Collections.shuffle(redirects, random);
        return new RedirectPlan(
                redirects, targets.stream().map(PeerComparison.Target::endpoint).toList(), !targets.isEmpty());
    }
}
