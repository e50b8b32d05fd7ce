package dev.throng.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.throng.protocol.access.AccessArea;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.server.Json;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SettingsRoutesTest {
    private VersionedSettings stored = VersionedSettings.INITIAL;
    /** How many further proposals a change of the cues precedes. */
    private int rivalCount;

    private final Map<String, AdminServer.Route> routes = new SettingsRoutes(
                    (NodeControl) Proxy.newProxyInstance(
                            getClass().getClassLoader(), new Class<?>[] {NodeControl.class}, (_, _, arguments) -> {
                                if (arguments != null && rivalCount-- > 0) {
                                    stored = stored.createWithCues(1, List.of());
                                }
                                if (arguments != null
                                        && arguments[0] instanceof VersionedSettings proposal
                                        && proposal.version() == stored.version() + 1) {
                                    stored = proposal;
                                }
                                return stored;
                            }),
                    new WaitingRequests())
            .createRoutes();

    @Test
    void acceptsItsOwnDocument() throws IOException {
        JsonNode changed =
                sendRequest("PATCH", sendRequest("GET", new byte[0]).toString().getBytes(StandardCharsets.UTF_8));

        assertThat(changed.path("version").asLong()).isEqualTo(1);
        assertThat(stored.values()).isEqualTo(VersionedSettings.INITIAL.values());
    }

    @Test
    void keepsOmittedFields() throws IOException {
        sendPatch("{'groundObjectLifetimeSeconds': 30, 'accessAreas': [{AREA}]}");

        assertThat(sendPatch("{}").path("groundObjectLifetimeSeconds").asInt()).isEqualTo(30);
        assertThat(stored.values().accessAreas())
                .containsExactly(
                        new AccessArea("Bühne", 1, 2, 3, 4, false, List.of(), List.of(), List.of(), 0, 30_000));
    }

    @Test
    void patchWithoutVersionFollowsConcurrentChanges() throws IOException {
        rivalCount = 2;
        sendPatch("{'groundObjectLifetimeSeconds': 30}");

        assertThat(stored.version()).isEqualTo(3);
        assertThat(stored.values().groundObjectLifetimeSeconds()).isEqualTo(30);
    }

    @Test
    void repeatedRequestSucceedsWithoutSecondChangeAndRivalConflicts() throws IOException {
        sendPatch("{'version': 0, 'groundObjectLifetimeSeconds': 30}");
        sendPatch("{'version': 1, 'groundObjectLifetimeSeconds': 40}");

        sendPatch("{'version': 0, 'groundObjectLifetimeSeconds': 30}");
        for (int version : new int[] {0, 1, 3}) {
            assertThatThrownBy(() -> sendPatch("{'version': %d, 'groundObjectLifetimeSeconds': 50}".formatted(version)))
                    .isInstanceOfSatisfying(
                            ApiException.class, e -> assertThat(e.getStatus()).isEqualTo(ApiException.CONFLICT))
                    .hasMessageContaining("the settings have version=2");
        }
        assertThat(stored.version()).isEqualTo(2);
        assertThat(stored.values().groundObjectLifetimeSeconds()).isEqualTo(40);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
    void readsFileWithByteOrderMarkAndCrLf(String charsetName) throws IOException {
        sendRequest(
                "PATCH",
                "\uFEFF{\r\n\t\"groundObjectLifetimeSeconds\": 30\r\n}\r\n".getBytes(Charset.forName(charsetName)));

        assertThat(stored.values().groundObjectLifetimeSeconds()).isEqualTo(30);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'groundObjectLifetimeSeconds': 0}           | groundObjectLifetimeSeconds=0 must be in 1..604800
            {'groundObjectLifetimeSeconds': 1.5}         | groundObjectLifetimeSeconds must be an integer
            {'groundObjectLifetimeSeconds': '60'}        | groundObjectLifetimeSeconds must be an integer
            {'groundObjectLifetimeSeconds': null}        | groundObjectLifetimeSeconds must be an integer
            {'groundObjectLifetimeSeconds': 4294967356}  | groundObjectLifetimeSeconds: Numeric value (4294967356) out of range
            {'groundObjectLifetime': 60}                 | groundObjectLifetime is unknown; the fields are
            {'chatBurst': 0}                             | chatBurst=0 must be in 1..10000
            {'unpushableRoles': 'crew'}                  | unpushableRoles must be an array
            {'unpushableRoles': [7]}                     | unpushableRoles[0] must be a string
            {'unpushableRoles': ['a', 'b c']}            | unpushableRoles[1] must have 1 to 32 of the characters
            {'accessAreas': [null]}                      | accessAreas[0] must be an object
            {'accessAreas': [{'name': 'a'}]}             | accessAreas[0].minX must be an integer
            {'accessAreas': [{AREA}, {AREA, 'floorZ': -1}]}        | accessAreas[1].floorZ=-1 must be in 0..30000
            {'accessAreas': [{AREA, 'wal': true}]}                 | accessAreas[0].wal is unknown; the fields are
            {'accessAreas': [{AREA, 'wall': 1}]}                   | accessAreas[0].wall must be true or false
            {'accessAreas': [{AREA, 'forbiddenActions': ['FLY']}]} | accessAreas[0].forbiddenActions[0] must be one of CHAT,
            {'accessAreas': [{AREA, 'wall': true, 'requiredRoles': ['a']}]} | accessAreas[0].requiredRoles must be empty
            {'version': '0'}                             | must be an integer of at least 0
            {'version': 0, 'version': 0}                 | Duplicate field 'version'
            {'version': 0,}                              | invalid JSON at line=1
            {} {}                                        | invalid JSON
            []                                           | must be a JSON object
            ""                                           | must be a JSON object
            """)
    void rejectsBadSettingsAndChangesNothing(String patch, String expectedMessage) {
        assertThatThrownBy(() -> sendPatch(patch))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(expectedMessage);
        assertThat(stored).isEqualTo(VersionedSettings.INITIAL);
    }

    private JsonNode sendPatch(String singleQuotedJson) throws IOException {
        return sendRequest(
                "PATCH",
                singleQuotedJson
                        .replace("AREA", "'name': 'Bühne', 'minX': 1, 'minY': 2, 'maxX': 3, 'maxY': 4")
                        .replace('\'', '"')
                        .getBytes(StandardCharsets.UTF_8));
    }

    private JsonNode sendRequest(String method, byte[] body) throws IOException {
        return Json.MAPPER.readTree(Objects.requireNonNull(routes.get(method + " " + SettingsRoutes.PATH))
                .answer(body)
                .getBody());
    }
}
