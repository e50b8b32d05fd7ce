package dev.throng.loadtest.scenario;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.throng.protocol.access.Roles;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.ShardIds;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/** Reads and validates scenario files, whose format docs/load-testing.md describes. */
public final class ScenarioReader {
    private static final int MAX_FILE_BYTES = 16 << 20;
    static final double MAX_SECONDS = 7 * 24 * 3600;
    private static final double MIN_SECONDS = 0.001;
    private static final double MIN_SPEED = 0.001;
    private static final double MAX_SPEED = Limits.MAX_STEP * 10.0 / Limits.TICK_MS;
    private static final double MAX_METRES = Scenario.WORLD_SIZE_METRES;
    private static final double MAX_ZIPF_EXPONENT = 20;
    static final int MAX_TOWN_COUNT = 100_000;

    private static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private ScenarioReader() {}

    static byte[] readBytes(Path file) {
        try (InputStream input = Files.newInputStream(file)) {
            byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
            if (bytes.length > MAX_FILE_BYTES) {
                throw new ScenarioException(file.toString(), "size exceeds maxFileBytes=" + MAX_FILE_BYTES);
            }
            return bytes;
        } catch (IOException e) {
            throw new ScenarioException(file.toString(), "cannot read the file: " + e);
        }
    }

    /** Parses {@code json}. Throws {@link ScenarioException} if it is invalid. */
    public static Scenario parse(String json) {
        return parseBytes(json.getBytes(StandardCharsets.UTF_8));
    }

    static Scenario parseBytes(byte[] json) {
        return parseObject(json, ScenarioReader::readScenario);
    }

    /** Jackson detects the encoding of bytes, and skips a byte order mark. */
    static <T> T parseObject(byte[] json, Function<JsonFields, T> converter) {
        try {
            return JsonFields.convert(MAPPER.readTree(json), "", converter);
        } catch (JsonProcessingException e) {
            JsonLocation location = Objects.requireNonNullElse(e.getLocation(), JsonLocation.NA);
            throw new ScenarioException(
                    "line %d, column %d".formatted(location.getLineNr(), location.getColumnNr()),
                    "invalid JSON: " + e.getOriginalMessage());
        } catch (IOException e) {
            throw new ScenarioException("encoding", "invalid JSON: " + e.getMessage());
        }
    }

    private static Scenario readScenario(JsonFields fields) {
        String name = fields.getText("name");
        long seed = fields.getInteger("seed", Long.MIN_VALUE, Long.MAX_VALUE);
        double durationSeconds = fields.getNumber("durationSeconds", MIN_SECONDS, MAX_SECONDS);
        double warmupSeconds = fields.getNumber("warmupSeconds", 0, MAX_SECONDS, 0);
        if (warmupSeconds >= durationSeconds) {
            throw fields.createMismatch("warmupSeconds", "less than durationSeconds=" + durationSeconds);
        }
        Set<String> names = new HashSet<>();
        List<Population> populations =
                fields.getList("populations", element -> readPopulation(element, durationSeconds, names));
        long avatarCount = populations.stream().mapToLong(Population::count).sum();
        if (avatarCount < 1 || avatarCount > Scenario.MAX_AVATAR_COUNT) {
            throw fields.createError(
                    "populations", "avatarCount=%d must be in 1..%d".formatted(avatarCount, Scenario.MAX_AVATAR_COUNT));
        }
        List<Fault> faults = fields.getList("faults", element -> readFault(element, durationSeconds));
        faults.sort(Comparator.comparingDouble(Fault::atSeconds));
        return new Scenario(name, seed, durationSeconds, warmupSeconds, populations, faults);
    }

    private static Population readPopulation(JsonFields fields, double durationSeconds, Set<String> earlierNames) {
        String name = fields.getText("name");
        if (!earlierNames.add(name)) {
            throw fields.createMismatch("name", "a name that no other population has");
        }
        List<Step> steps = fields.getList("steps", element -> readStep(element, durationSeconds));
        steps.sort(Comparator.comparingDouble(Step::atSeconds));
        return new Population(
                name,
                (int) fields.getInteger("count", 1, Scenario.MAX_AVATAR_COUNT),
                fields.getObject("spawn", ScenarioReader::readArea),
                fields.getNumber("joinStartSeconds", 0, durationSeconds, 0),
                fields.getNumber("joinDurationSeconds", 0, MAX_SECONDS, 0),
                readGroupSizes(fields),
                fields.has("actionsPerMinute") ? readRates(fields) : ActionRates.NONE,
                fields.getNumber("targetZipfExponent", 0, MAX_ZIPF_EXPONENT, 1),
                fields.getNumber("voiceFraction", 0, 1, 0),
                fields.getNumber("reconnectsPerHour", 0, 3600, 0),
                fields.getNumber("slowReaderFraction", 0, 1, 0),
                fields.getNumber("offlineMemberFraction", 0, Limits.MAX_GROUP_SIZE - 1, 0),
                fields.getNumber("distantMemberFraction", 0, 1, 0),
                fields.getFlag("performer"),
                readRoles(fields),
                steps);
    }

    private static List<String> readRoles(JsonFields fields) {
        List<String> roles = fields.getTexts("roles");
        if (roles.contains(Roles.PERFORMER)) {
            throw fields.createError("roles", "the role performer comes from \"performer\": true");
        }
        try {
            return Roles.normalizeNames("roles", roles);
        } catch (IllegalArgumentException e) {
            throw fields.createError("roles", String.valueOf(e.getMessage()));
        }
    }

    private static List<Population.GroupSize> readGroupSizes(JsonFields fields) {
        if (!fields.has("groupSizes")) {
            return List.of(new Population.GroupSize(1, 1));
        }
        List<Population.GroupSize> sizes = fields.getList(
                "groupSizes",
                element -> new Population.GroupSize(
                        (int) element.getInteger("size", 1, Scenario.MAX_AVATAR_COUNT),
                        element.getNumber("weight", 0, 1e9)));
        sizes.removeIf(size -> size.weight() == 0);
        if (sizes.isEmpty()) {
            throw fields.createMismatch("groupSizes", "at least one size with a weight above 0");
        }
        return sizes;
    }

    private static ActionRates readRates(JsonFields parent) {
        ActionRates rates = parent.getObject(
                "actionsPerMinute",
                fields -> new ActionRates(
                        readRate(fields, "chat"),
                        readRate(fields, "emote"),
                        readRate(fields, "trade"),
                        readRate(fields, "push"),
                        readRate(fields, "pickup"),
                        readRate(fields, "drop")));
        if (rates.getTotal() > ActionRates.MAX_TOTAL) {
            throw parent.createError(
                    "actionsPerMinute",
                    "total=%s exceeds %.0f, one action per input".formatted(rates.getTotal(), ActionRates.MAX_TOTAL));
        }
        return rates;
    }

    private static double readRate(JsonFields fields, String name) {
        return fields.getNumber(name, 0, ActionRates.MAX_TOTAL, 0);
    }

    private static Area readArea(JsonFields fields) {
        return switch (fields.getText("shape")) {
            case "rectangle" ->
                new Area.Rectangle(
                        readMetres(fields, "x"),
                        readMetres(fields, "y"),
                        readMetres(fields, "width"),
                        readMetres(fields, "height"));
            case "gaussian" ->
                new Area.Gaussian(readMetres(fields, "x"), readMetres(fields, "y"), readMetres(fields, "sigma"));
            case "towns" ->
                new Area.Towns(
                        (int) fields.getInteger("count", 1, MAX_TOWN_COUNT),
                        readMetres(fields, "sigma"),
                        fields.getNumber("zipfExponent", 0, MAX_ZIPF_EXPONENT));
            default -> throw fields.createMismatch("shape", "one of [rectangle, gaussian, towns]");
        };
    }

    private static Step readStep(JsonFields fields, double durationSeconds) {
        return new Step(
                fields.getNumber("atSeconds", 0, durationSeconds),
                fields.getNumber("spreadSeconds", 0, MAX_SECONDS, 0),
                readCommand(fields));
    }

    private static Step.Command readCommand(JsonFields fields) {
        return switch (fields.getText("action")) {
            case "teleport" -> new Step.Teleport(fields.getObject("area", ScenarioReader::readArea));
            case "walk" -> new Step.Walk(fields.getObject("area", ScenarioReader::readArea), readSpeed(fields));
            case "dance" -> new Step.Dance();
            case "wander" -> new Step.Wander(readSpeed(fields));
            case "idle" -> new Step.Idle();
            case "oscillate" ->
                new Step.Oscillate(
                        fields.getNumber("dx", -MAX_METRES, MAX_METRES),
                        fields.getNumber("dy", -MAX_METRES, MAX_METRES),
                        fields.getNumber("periodSeconds", MIN_SECONDS, MAX_SECONDS));
            case "orbit" -> new Step.Orbit(readMetres(fields, "x"), readMetres(fields, "y"), readSpeed(fields));
            case "reconnect" -> new Step.Reconnect();
            case "regroup" -> new Step.Regroup();
            case "setRates" -> new Step.SetRates(readRates(fields));
            case "leave" -> new Step.Leave();
            default ->
                throw fields.createMismatch(
                        "action",
                        "one of [teleport, walk, dance, wander, idle, oscillate, orbit, reconnect, regroup, setRates,"
                                + " leave]");
        };
    }

    private static Fault readFault(JsonFields fields, double durationSeconds) {
        return new Fault(
                fields.getNumber("atSeconds", 0, durationSeconds),
                fields.getConstant("action", Fault.Kind.class),
                fields.getConstant("target", Fault.Target.class),
                fields.has("count") ? (int) fields.getInteger("count", 1, ShardIds.MAX_NODE_ID) : 1,
                fields.getNumber("durationSeconds", 0, MAX_SECONDS));
    }

    private static double readMetres(JsonFields fields, String name) {
        return fields.getNumber(name, 0, MAX_METRES);
    }

    private static double readSpeed(JsonFields fields) {
        return fields.getNumber("speed", MIN_SPEED, MAX_SPEED, Step.Wander.DEFAULT.speed());
    }
}
