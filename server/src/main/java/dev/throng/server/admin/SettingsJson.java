package dev.throng.server.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.throng.protocol.access.AccessArea;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.settings.Settings;
import dev.throng.protocol.settings.VersionedSettings;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;

/** The JSON form of the settings: {@code version} beside the components of {@link Settings}. */
public final class SettingsJson {
    private static final String VERSION_FIELD = "version";

    private static final ObjectNode AREA_DEFAULTS = StrictJson.MAPPER
            .<ObjectNode>valueToTree(
                    new AccessArea("-", 0, 0, 0, 0, false, List.of(), List.of(), List.of(), 0, Limits.WORLD_HEIGHT))
            .remove(List.of("name", "minX", "minY", "maxX", "maxY"));

    /** A request to replace {@code fields}, if the settings still have {@code expectedVersion}. */
    record Patch(OptionalLong expectedVersion, ObjectNode fields) {
        Settings applyTo(Settings current) {
            ObjectNode merged = StrictJson.MAPPER.valueToTree(current);
            var admission = (ObjectNode) merged.get("admission");
            merged.setAll(fields);
            if (fields.get("admission") instanceof ObjectNode given) {
                merged.set("admission", admission.setAll(given));
            }
            if (fields.get("accessAreas") instanceof ArrayNode areas) {
                ArrayNode completed = merged.putArray("accessAreas");
                areas.forEach(area -> completed.add(
                        area instanceof ObjectNode given
                                ? AREA_DEFAULTS.deepCopy().setAll(given)
                                : area));
            }
            return StrictJson.bindRecord(merged, Settings.class);
        }
    }

    private SettingsJson() {}

    static ObjectNode createDocument(VersionedSettings settings) {
        ObjectNode values = StrictJson.MAPPER.valueToTree(settings.values());
        return StrictJson.MAPPER
                .createObjectNode()
                .put(VERSION_FIELD, settings.version())
                .setAll(values);
    }

    /** Returns {@code body} without its version. Throws {@link IllegalArgumentException} unless it is a valid change of the defaults. */
    public static byte[] toUnconditionalPatch(byte[] body) throws IOException {
        Patch patch = parsePatch(body);
        var _ = patch.applyTo(Settings.DEFAULT);
        return StrictJson.MAPPER.writeValueAsBytes(patch.fields());
    }

    static Patch parsePatch(byte[] body) throws IOException {
        ObjectNode fields = StrictJson.parseObject(body);
        JsonNode version = fields.remove(VERSION_FIELD);
        if (version != null
                && !(version.isIntegralNumber() && version.canConvertToLong() && version.longValue() >= 0)) {
            throw new IllegalArgumentException("version=%s must be an integer of at least 0".formatted(version));
        }
        return new Patch(version == null ? OptionalLong.empty() : OptionalLong.of(version.longValue()), fields);
    }
}
