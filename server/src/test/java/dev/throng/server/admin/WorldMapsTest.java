package dev.throng.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Leaf;
import dev.throng.protocol.node.Rectangle;
import dev.throng.server.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorldMapsTest {
    private static final Rectangle SQUARE = new Rectangle(0, 0, 6_000, 6_000);

    @Test
    void mapHasNoPositionButThatOfTheDensestCrowd() throws JsonProcessingException {
        List<NodeStatus> statuses = List.of(
                createStatus(1, "null"),
                createStatus(2, formatCrowd(SQUARE, 40)),
                createStatus(3, formatCrowd(new Rectangle(50_000, 0, 74_000, 24_000), 100)));

        List<Advertisement.Shard> regions = List.of(createRegion(1, 9), createRegion(2, 9), createRegion(3, 9));

        assertThat(WorldMaps.create(regions, List.of(), _ -> statuses).regions())
                .extracting(AdminMessages.MapRegion::occupied)
                .containsExactly(List.of(), List.of(SQUARE), List.of());
    }

    @Test
    void listsAllRegionsButAsksOnlyTheLeadersOfTheDensest() {
        List<Advertisement.Shard> regions = IntStream.rangeClosed(1, 250)
                .mapToObj(nodeId -> createRegion(nodeId, 1_000 + 100 * Math.abs(nodeId - 100)))
                .toList();
        List<Integer> askedIds = new ArrayList<>();

        AdminMessages.WorldMap map = WorldMaps.create(regions, List.of(), nodeIds -> {
            askedIds.addAll(nodeIds);
            return List.of();
        });

        assertThat(map.regions()).hasSize(250);
        assertThat(askedIds).hasSize(WorldMaps.MAX_POLL_COUNT).startsWith(100, 99, 101);
    }

    private static Advertisement.Shard createRegion(int nodeId, int sideLength) {
        List<Leaf> leaves = List.of(new Leaf(new Rectangle(0, 0, sideLength, sideLength), 1));
        return new Advertisement.Shard(nodeId * 64 + 1, 1, 1, nodeId, leaves, List.of(), List.of(), 101);
    }

    private static String formatCrowd(Rectangle bounds, int avatarCount) throws JsonProcessingException {
        return "{\"bounds\": %s, \"avatarCount\": %d}".formatted(Json.MAPPER.writeValueAsString(bounds), avatarCount);
    }

    /** The region has one lone avatar beside {@code crowd}. */
    private static NodeStatus createStatus(int nodeId, String crowd) throws JsonProcessingException {
        return Json.MAPPER.readValue("""
                {"world": {"node": {"nodeId": %d, "failureDomain": "a", "clientAddress": ""}, "shards": [{
                  "shardId": %d, "area": [], "avatarCount": 101, "healthyNodeIds": [], "crowd": %s,
                  "occupied": [{"minX": 4123457, "minY": 2765431, "maxX": 4123458, "maxY": 2765432}]}]}}
                """.formatted(nodeId, nodeId * 64 + 1, crowd), NodeStatus.class);
    }
}
