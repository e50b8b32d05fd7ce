package dev.throng.gateway.area;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.PublicAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AreaBalancerTest {
    private static final int SESSION_COUNT = AreaBalancer.MIN_POOL_SESSION_COUNT;

    @ParameterizedTest
    @CsvSource({"49, 49, 49, true", "50, 0, 0, false", "0, 50, 0, false", "0, 0, 50, false"})
    void movesNoSessionFromOrToALateGateway(int ownWorkMs, int targetWorkMs, int targetDelayMs, boolean expectsMove) {
        List<Advertisement.Gateway> gateways =
                List.of(createGateway(1, 0, ownWorkMs), createGateway(2, targetDelayMs, targetWorkMs));
        var balancer = new AreaBalancer(1, new SplittableRandom(1));
        List<Endpoint> targets = new ArrayList<>();
        balancer.addSession(targets::add, 3 * SESSION_COUNT - 1);

        balancer.refresh(gateways, gateways);

        assertThat(targets).extracting(Endpoint::nodeId).isEqualTo(expectsMove ? List.of(2) : List.of());
    }

    /** Its sessions have the consecutive keys from {@code gatewayId * SESSION_COUNT} on. */
    private static Advertisement.Gateway createGateway(int gatewayId, int delayMs, int workMs) {
        int[] keys = IntStream.range(gatewayId * SESSION_COUNT, (gatewayId + 1) * SESSION_COUNT)
                .toArray();
        int capacity = 2 * SESSION_COUNT;
        return new Advertisement.Gateway(
                new NodeDescriptor(gatewayId, 0, "domain" + gatewayId, "", "" + gatewayId, "", 0),
                1,
                false,
                List.of(),
                false,
                SESSION_COUNT,
                capacity,
                capacity,
                capacity,
                new Advertisement.Lateness(delayMs, workMs),
                Advertisement.Gateway.DEFAULT_POOL,
                AreaKeys.selectQuantiles(keys, gatewayId),
                PublicAddress.NONE);
    }
}
