package dev.throng.server.admin;

import dev.throng.protocol.settings.VersionedSettings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the cluster's settings, and changes them by compare-and-set. */
final class SettingsRoutes {
    private static final Logger LOG = LoggerFactory.getLogger(SettingsRoutes.class);

    static final String PATH = "/api/settings";

    /** Holds the largest valid settings, indented and in UTF-16. */
    static final int MAX_REQUEST_BYTES = 1 << 20;

    private final NodeControl node;
    private final WaitingRequests waiting;

    SettingsRoutes(NodeControl node, WaitingRequests waiting) {
        this.waiting = waiting;
        this.node = node;
    }

    Map<String, AdminServer.Route> createRoutes() {
        return Map.of(
                "GET " + PATH,
                _ -> createResponse(waiting.waitForWorld(node::readSettings)),
                "PATCH " + PATH,
                new PatchRoute());
    }

    private static Response createResponse(VersionedSettings settings) throws IOException {
        return Response.ofJson(SettingsJson.createDocument(settings));
    }

    private VersionedSettings applyPatch(SettingsJson.Patch patch) {
        VersionedSettings current = node.readSettings();
        // A repeated request has the same identifier, and so learns whether its first attempt took effect.
        long changeId = UUID.nameUUIDFromBytes(patch.fields().toString().getBytes(StandardCharsets.UTF_8))
                .getMostSignificantBits();
        long expectedVersion;
        // A cue or another change can take the next version first. A patch without a version then starts from that
        // change.
        do {
            expectedVersion = patch.expectedVersion().orElse(current.version());
            VersionedSettings proposal = current.createSuccessor(changeId, patch.applyTo(current.values()));
            if (expectedVersion == current.version()) {
                current = node.proposeSettings(proposal);
            }
        } while (patch.expectedVersion().isEmpty()
                && current.version() > expectedVersion
                && !current.includesChange(expectedVersion + 1, changeId));
        if (!current.includesChange(expectedVersion + 1, changeId)) {
            throw new ApiException(
                    ApiException.CONFLICT,
                    "version=%d is not current: the settings have version=%d. Read them, and make the change again"
                            .formatted(expectedVersion, current.version()));
        }
        LOG.atInfo().addKeyValue("version", expectedVersion + 1).log("Changed the settings");
        return current;
    }

    private final class PatchRoute implements AdminServer.Route {
        @Override
        public Response answer(byte[] requestBody) throws IOException {
            SettingsJson.Patch patch = SettingsJson.parsePatch(requestBody);
            return createResponse(waiting.waitForWorld(() -> applyPatch(patch)));
        }

        @Override
        public int getMaxRequestBytes() {
            return MAX_REQUEST_BYTES;
        }
    }
}
