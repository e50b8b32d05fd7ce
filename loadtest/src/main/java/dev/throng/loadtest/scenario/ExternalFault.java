package dev.throng.loadtest.scenario;

import dev.throng.protocol.node.ShardIds;
import java.nio.file.Path;
import java.util.List;

/** A fault that someone else injected into a remote cluster. Times are seconds from the start of the scenario. */
public record ExternalFault(double atSeconds, Fault.Kind action, List<Integer> nodeIds, double durationSeconds) {
    /** Reads {@code {"faults": [...]}}. Throws {@link ScenarioException} if the file is unreadable or invalid. */
    public static List<ExternalFault> readAll(Path file) {
        return ScenarioReader.parseObject(
                ScenarioReader.readBytes(file), fields -> fields.getList("faults", ExternalFault::readFault));
    }

    private static ExternalFault readFault(JsonFields fields) {
        Fault.Kind action = fields.getConstant("action", Fault.Kind.class);
        return new ExternalFault(
                fields.getNumber("atSeconds", 0, ScenarioReader.MAX_SECONDS),
                action,
                fields.getIntegers("nodeIds", 1, ShardIds.MAX_NODE_ID),
                fields.getNumber("durationSeconds", 0, ScenarioReader.MAX_SECONDS));
    }
}
