package dev.throng.cli;

import dev.throng.server.UsageException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** The option {@code --area}. */
final class AreaOption {
    private static final List<String> FIELD_NAMES = List.of("minX", "minY", "maxX", "maxY");

    @Option(
            names = "--area",
            split = ",",
            paramLabel = "CM",
            description = "MIN_X,MIN_Y,MAX_X,MAX_Y. Default: the whole world.")
    List<Integer> bounds = new ArrayList<>();

    /** Returns the fields of a request, which are none for the whole world. */
    Map<String, Integer> listFields() {
        if (!bounds.isEmpty() && bounds.size() != FIELD_NAMES.size()) {
            throw new UsageException("--area=%s must be MIN_X,MIN_Y,MAX_X,MAX_Y".formatted(bounds));
        }
        return IntStream.range(0, bounds.size()).boxed().collect(Collectors.toMap(FIELD_NAMES::get, bounds::get));
    }
}
