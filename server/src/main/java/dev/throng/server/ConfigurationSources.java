package dev.throng.server;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * Supplies each option that the command line omits: {@code --node-id} from the variable {@code THRONG_NODE_ID}, or
 * else from the key {@code node-id} of the configuration file.
 */
final class ConfigurationSources implements CommandLine.IDefaultValueProvider {
    static final String FILE_OPTION = "--config";

    /** Kubernetes and Docker set {@code NAME_PORT=tcp://ADDRESS:PORT} for a service, such as one named throng-admin. */
    private static final Pattern SERVICE_LINK = Pattern.compile("(tcp|udp|sctp)://.+");

    private static final Pattern OPTION_NAME = Pattern.compile("--[a-z]+(-[a-z]+)*");

    private final Map<String, String> environment;
    private final Map<String, String> sourcesByOptionName = new ConcurrentHashMap<>();
    /** The parser asks for the default of a bare flag at once, when {@code --config} may be still to come. */
    private final Map<String, Properties> valuesByFile = new HashMap<>();

    ConfigurationSources(Map<String, String> environment) {
        this.environment = environment;
    }

    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
        if (!(argument instanceof OptionSpec option)
                || option.usageHelp()
                || option.versionHelp()
                || option.command().commandLine().isUsageHelpRequested()) {
            return null;
        }
        String value = findVariable(option.command(), option.longestName());
        if (value != null || option.longestName().equals(FILE_OPTION)) {
            return value;
        }
        Path given = option.command().findOption(FILE_OPTION).getValue();
        String file = given == null ? findVariable(option.command(), FILE_OPTION) : given.toString();
        if (file == null) {
            return null;
        }
        Properties fileValues = valuesByFile.computeIfAbsent(file, _ -> readFile(option.command(), file));
        String fileValue = fileValues.getProperty(option.longestName().substring(2));
        if (fileValue != null && fileValue.isBlank()) {
            throw new ParameterException(
                    option.command().commandLine(),
                    "%s is empty in %s=%s; give it a value or remove the key"
                            .formatted(option.longestName(), FILE_OPTION, file));
        }
        if (fileValue == null) {
            return null;
        }
        sourcesByOptionName.put(option.longestName(), "the file " + file);
        return fileValue.strip();
    }

    /** Returns {@code message} with the variable or file of each option that it names and the command line omits. */
    static String appendSources(CommandLine commandLine, String message) {
        if (!(commandLine.getDefaultValueProvider() instanceof ConfigurationSources sources)) {
            return message;
        }
        return OPTION_NAME
                .matcher(message)
                .results()
                .map(MatchResult::group)
                .distinct()
                .filter(name -> sources.sourcesByOptionName.containsKey(name)
                        && commandLine
                                .getCommandSpec()
                                .findOption(name)
                                .originalStringValues()
                                .isEmpty())
                .map(name -> " (%s is from %s)".formatted(name, sources.sourcesByOptionName.get(name)))
                .collect(Collectors.joining("", message, ""));
    }

    private @Nullable String findVariable(CommandSpec command, String optionName) {
        String name = "THRONG_" + optionName.substring(2).replace('-', '_').toUpperCase(Locale.ROOT);
        String value = environment.get(name);
        if (value == null
                || (name.endsWith("_PORT") && SERVICE_LINK.matcher(value).matches())) {
            return null;
        }
        if (value.isBlank()) {
            throw new ParameterException(
                    command.commandLine(),
                    "%s is empty in the variable %s; give it a value or unset it".formatted(optionName, name));
        }
        sourcesByOptionName.put(optionName, "the variable " + name);
        return value;
    }

    private static Properties readFile(CommandSpec command, String file) {
        var values = new Properties();
        try {
            values.load(new StringReader(TextFiles.readText(Path.of(file))));
        } catch (IOException | IllegalArgumentException e) {
            throw new ParameterException(
                    command.commandLine(), "%s=%s is unreadable: %s".formatted(FILE_OPTION, file, e));
        }
        for (String key : values.stringPropertyNames()) {
            if (command.findOption("--" + key) == null) {
                throw new ParameterException(
                        command.commandLine(), "%s=%s has unknown key '%s'".formatted(FILE_OPTION, file, key));
            }
        }
        return values;
    }
}
