package dev.throng.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.throng.protocol.settings.Cue;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.server.Json;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CueRoutesTest {
    private VersionedSettings stored = VersionedSettings.INITIAL;
    private long nowMs = 100_000;

    private final Map<String, AdminServer.Route> routes = new CueRoutes(
                    (NodeControl) Proxy.newProxyInstance(
                            getClass().getClassLoader(), new Class<?>[] {NodeControl.class}, (_, method, arguments) -> {
                                if (arguments != null && arguments[0] instanceof VersionedSettings proposal) {
                                    stored = proposal;
                                }
                                return method.getReturnType() == long.class ? (Object) nowMs : stored;
                            }),
                    new WaitingRequests())
            .createRoutes();

    @Test
    void repeatedRequestReturnsTheFirstCueAlsoAfterItsCancellation() throws IOException {
        JsonNode first = addCue("{'requestId': 'a', 'text': 'hello'}");
        nowMs += 1_000;

        assertThat(addCue("{'requestId': 'a', 'text': 'hello'}")).isEqualTo(first);
        assertThatThrownBy(() -> addCue("{'requestId': 'a', 'text': 'other'}"))
                .hasMessageContaining("belongs to another cue");
        ((AdminServer.IdRoute) routes.get("POST /api/cues/ID/cancel"))
                .answer(first.get("id").asLong(), new byte[0]);
        addCue("{'requestId': 'a', 'text': 'hello'}");
        assertThat(first.get("startTimeMs").asLong()).isEqualTo(103_000);
        assertThat(stored.cues()).singleElement().matches(cue -> cue.hasEnded(nowMs));
    }

    @Test
    void refusesCueBeyondTheLimitUntilOneEnds() throws IOException {
        for (int index = 0; index < Cue.MAX_COUNT; index++) {
            addCue("{'requestId': '%d'}".formatted(index));
        }

        assertThatThrownBy(() -> addCue("{'requestId': 'a'}")).hasMessageContaining("maxCueCount=32");
        nowMs += 13_000;
        addCue("{'requestId': 'a'}");
        assertThat(stored.cues()).hasSize(Cue.MAX_COUNT);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {} | requestId must be a string
            {'requestId': 'a', 'name': ''} | name.byteLength=0 must be in 1..64
            {'requestId': 'a', 'minX': 5, 'maxX': 4} | maxX=4 must be in 5..
            {'requestId': 'a', 'delayMs': -1} | delayMs=-1 must be in
            {'requestId': 'a', 'baseTimeMs': 1800000000000} | baseTimeMs+delayMs=1800000003000 must be in
            {'requestId': 'a', 'message': 'x'} | message is unknown
            """)
    void namesTheInvalidFieldAndChangesNothing(String request, String message) {
        assertThatThrownBy(() -> addCue(request))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(message);
        assertThat(stored).isEqualTo(VersionedSettings.INITIAL);
    }

    private JsonNode addCue(String json) throws IOException {
        return Json.MAPPER.readTree(routes.get("POST /api/cues")
                .answer(json.replace('\'', '"').getBytes(StandardCharsets.UTF_8))
                .getBody());
    }
}
