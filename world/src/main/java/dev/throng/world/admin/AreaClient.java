package dev.throng.world.admin;

import dev.throng.protocol.node.Advertisement;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** This node's listings of areas. Each asks the leaders of the regions that can have an entity there. The callers bound their number. */
public final class AreaClient {
    private static final int REPEAT_INTERVAL_TICKS = 10;
    private static final int TIMEOUT_TICKS = 40;

    /** The regions' answers, still encoded, so that the caller's thread does the work that grows with the area. */
    public record Answers(List<byte[]> listings, List<Integer> unavailableRegionIds) {
        public AreaListing mergeListings() {
            AreaListing merged = listings.stream()
                    .map(AreaListing.CODEC::decode)
                    .reduce(new AreaListing(List.of(), 0, List.of()), AreaListing::mergeWith);
            return new AreaListing(merged.rows(), merged.remainingCount(), unavailableRegionIds);
        }
    }

    private static final class Search {
        final AreaListing.Query query;
        final CompletableFuture<Answers> result;
        final Set<Integer> awaitedRegionIds = new TreeSet<>();
        final List<byte[]> listings = new ArrayList<>();
        int elapsedTicks;

        Search(AreaListing.Query query, CompletableFuture<Answers> result) {
            this.query = query;
            this.result = result;
        }
    }

    private final NodeContext context;
    private final Map<Long, Search> searchesById = new LinkedHashMap<>();

    public AreaClient(NodeContext context) {
        this.context = context;
    }

    public void listArea(AreaListing.Query query, CompletableFuture<Answers> result) {
        startAttempt(new Search(query, result));
    }

    public void onReply(WorldMessage.AreaReply reply) {
        Search search = searchesById.get(reply.requestId());
        if (search != null && search.awaitedRegionIds.remove(reply.regionId())) {
            search.listings.add(reply.listing());
        }
    }

    public void onTick() {
        for (long requestId : List.copyOf(searchesById.keySet())) {
            Search search = Objects.requireNonNull(searchesById.get(requestId));
            if (search.awaitedRegionIds.isEmpty() || ++search.elapsedTicks == TIMEOUT_TICKS) {
                searchesById.remove(requestId);
                search.result.complete(new Answers(search.listings, List.copyOf(search.awaitedRegionIds)));
            } else if (search.elapsedTicks % REPEAT_INTERVAL_TICKS == 0) {
                searchesById.remove(requestId);
                startAttempt(search);
            }
        }
    }

    /** Asks every region again. Answers from different moments would omit the entities that have moved in between. */
    private void startAttempt(Search search) {
        long requestId = context.getRandom().nextLong();
        searchesById.put(requestId, search);
        search.listings.clear();
        search.awaitedRegionIds.clear();
        for (Advertisement.Shard shard : context.getDirectory().getShards()) {
            if (shard.coverage().stream().anyMatch(search.query::intersects)) {
                search.awaitedRegionIds.add(shard.shardId());
                context.sendToShard(new WorldMessage.AreaRequest(shard.shardId(), requestId, search.query));
            }
        }
    }
}
