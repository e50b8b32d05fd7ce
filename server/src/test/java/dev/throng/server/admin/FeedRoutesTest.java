package dev.throng.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.throng.server.Json;
import dev.throng.world.feed.FeedEvent;
import dev.throng.world.feed.FeedLog;
import dev.throng.world.feed.FeedPage;
import dev.throng.world.feed.FeedQuery;
import dev.throng.world.feed.FeedSlice;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeedRoutesTest {
    private static final int SHARD_ID = 65;

    private final FeedLog log = new FeedLog();
    private final FeedRoutes route = new FeedRoutes((NodeControl) Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {NodeControl.class},
            (_, _, arguments) -> arguments == null ? (Object) 10L : readPage((FeedQuery) arguments[0])));

    @Test
    void writesTheDocumentedFormAndContinuesFromItsCursor() throws IOException {
        log.appendEvent(new FeedEvent.Trade(1, 2, 16, 0));

        JsonNode first = sendRequest("{}");
        log.appendEvent(new FeedEvent.CustomAction(1, new byte[] {1}, new byte[0]));
        JsonNode second = sendRequest("{'cursor': %s}".formatted(first.get("cursor")));

        assertThat(first).isEqualTo(parseJson("""
                {'events': [{'id': '65-1', 'order': 1, 'type': 'trade', 'offererId': 1, 'receiverId': 2, 'itemId': 16, 'priceItemId': 0,
                  'moves': [{'itemId': 16, 'fromId': 1, 'toId': 2}]}],
                 'gaps': [], 'cursor': {'clusterId': '000000000000000a', 'sequences': {'65': 1}}, 'remainingCount': 0, 'unavailableShardIds': []}"""));
        assertThat(second.get("events"))
                .containsExactly(
                        parseJson(
                                "{'id': '65-2', 'order': 2, 'type': 'customAction', 'avatarId': 1, 'payload': 'AQ==', 'state': '', 'moves': []}"));
    }

    @Test
    void skipsToTheHead() throws IOException {
        log.appendEvent(new FeedEvent.Login(1));

        assertThat(sendRequest("{'skipToHead': true}")
                        .at("/cursor/sequences/65")
                        .asLong())
                .isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'cursor': {'clusterId': 'b', 'sequences': {}}} | cursor.clusterId=b is not this world's
            {'cursor': {'clusterId': '000000000000000a', 'sequences': {'65': -1}}} | cursor.sequences=-1
            {'cursor': {'clusterId': '000000000000000a', 'sequences': {'65': null}}} | cursor.sequences
            {'cursor': 'abc'} | cursor must be an object
            {'partitionIndex': 2, 'partitionCount': 2} | partitionIndex=2 must be in 0..1
            {'waitMs': 60000} | waitMs=60000 must be in 0..10000
            {'limit': 5} | limit is unknown
            """)
    void namesTheInvalidField(String request, String message) {
        assertThatThrownBy(() -> sendRequest(request)).hasMessageContaining(message);
    }

    private FeedPage readPage(FeedQuery query) {
        FeedSlice slice =
                log.readSlice(SHARD_ID, query.sequencesByShardId().getOrDefault(SHARD_ID, 0L), query.maxBytes());
        return new FeedPage(
                List.of(slice),
                List.of(),
                Map.of(SHARD_ID, slice.lastSequence()),
                Map.of(SHARD_ID, slice.headSequence()),
                List.of());
    }

    private JsonNode sendRequest(String json) throws IOException {
        return Json.MAPPER.readTree(route.answer(json.replace('\'', '"').getBytes(StandardCharsets.UTF_8))
                .getBody());
    }

    private static JsonNode parseJson(String json) throws IOException {
        return Json.MAPPER.readTree(json.replace('\'', '"'));
    }
}
