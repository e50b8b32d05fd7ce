package dev.throng.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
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

    private final Map<String, String> environment;
    private @Nullable Properties fileValues;

    ConfigurationSources(Map<String, String> environment) {
        this.environment = environment;
    }

    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
        if (!(argument instanceof OptionSpec option) || option.usageHelp() || option.versionHelp()) {
            return null;
        }
        String value = findVariable(option.longestName());
        if (value != null || option.longestName().equals(FILE_OPTION)) {
            return value;
        }
        if (fileValues == null) {
            fileValues = readFile(option.command());
        }
        String fileValue = fileValues.getProperty(option.longestName().substring(2));
        return fileValue == null ? null : fileValue.strip();
    }

    private @Nullable String findVariable(String optionName) {
        return environment.get(
                "THRONG_" + optionName.substring(2).replace('-', '_').toUpperCase(Locale.ROOT));
    }

    private Properties readFile(CommandSpec command) {
        Path given = command.findOption(FILE_OPTION).getValue();
        String file = given == null ? findVariable(FILE_OPTION) : given.toString();
        var values = new Properties();
        if (file == null) {
            return values;
        }
        try (var reader = Files.newBufferedReader(Path.of(file))) {
            values.load(reader);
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
