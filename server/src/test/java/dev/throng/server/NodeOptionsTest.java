package dev.throng.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.protocol.node.PublicAddress;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class NodeOptionsTest {
    private static final String REQUIRED = "--node-id=1 --failure-domain=a --zookeeper=127.0.0.1:2181";

    @TempDir
    Path directory;

    @Test
    void commandLineOverridesEnvironmentWhichOverridesFile() throws IOException {
        Path file = Files.writeString(
                directory.resolve("node.properties"), "node-id=1\nclient-port=1001 \nadmin-port=1002\ntls=true\n");
        var environment = Map.of("THRONG_NODE_ID", "2", "THRONG_ADMIN_PORT", "2002");
        NodeOptions options = parse("--node-id=3 --config=" + file, environment);
        assertThat(List.of(options.nodeId, options.adminPort, options.clientPort, options.capacity))
                .containsExactly(3, 2002, 1001, 1200);
        assertThat(options.tls).isTrue();
        assertThat(parse("--node-id=3", Map.of("THRONG_CONFIG", file.toString())).adminPort)
                .isEqualTo(1002);
    }

    @ParameterizedTest
    @ValueSource(strings = {"tls", "fault-injection", "udp", "embedded-gateway"})
    void takesBooleanFromFirstSourceInAnyOrderOfArguments(String name) throws IOException {
        String option = "--" + name;
        String variable = "THRONG_" + name.toUpperCase(Locale.ROOT).replace('-', '_');
        List<String> arguments = new ArrayList<>(List.of("", option + "=true", option + "=false"));
        if (!List.of("udp", "embedded-gateway").contains(name)) {
            arguments.add(option);
        }
        for (String fileValue : List.of("true", "false")) {
            Path file = Files.writeString(
                    directory.resolve("node.properties"), "node-id=9\n%s=%s\n".formatted(name, fileValue));
            for (Map<String, String> environment :
                    List.of(Map.<String, String>of(), Map.of(variable, "true"), Map.of(variable, "false"))) {
                for (String argument : arguments) {
                    boolean expected = argument.isEmpty()
                            ? Boolean.parseBoolean(environment.getOrDefault(variable, fileValue))
                            : !argument.endsWith("false");
                    for (String line : List.of(argument + " --config " + file, "--config " + file + " " + argument)) {
                        CommandLine parser = NodeCommand.createCommandLine(new NodeCommand(), environment);
                        parser.parseArgs(Pattern.compile(" ").split(line.strip()));
                        assertThat(Stream.of(option, "--node-id"))
                                .as("arguments=%s environment=%s fileValue=%s", line, environment, fileValue)
                                .<Object>map(key ->
                                        parser.getCommandSpec().findOption(key).getValue())
                                .containsExactly(expected, 9);
                    }
                }
            }
        }
    }

    @Test
    void refusesUnknownKeyInFile() throws IOException {
        Path file = Files.writeString(directory.resolve("node.properties"), "node-capcity=1\n");
        assertThatThrownBy(() -> parse("--config=" + file, Map.of()))
                .hasMessageContaining("unknown key 'node-capcity'");
    }

    @ParameterizedTest
    @CsvSource({
        "--client-port=70000, --client-port",
        "--node-capacity=x, --node-capacity",
        "--founders=4, --founders",
        "--unknown, --unknown",
        "--token-jwks-url=http://keys.invalid/, must start with https://",
        "--ensemble=127.0.0.1:1, --ensemble",
        "--data-directory=unused, --credentials is required"
    })
    void exitsWithStatus2AndNamesOption(String option, String expectedText) {
        assertThat(captureError(REQUIRED + " " + option, Map.of())).contains(expectedText);
    }

    @ParameterizedTest
    @ValueSource(strings = {"data-directory", "credentials", "bind-host", "embedded-gateway", "udp", "tls"})
    void refusesEmptyValueFromEverySource(String name) throws IOException {
        String variable = "THRONG_" + name.toUpperCase(Locale.ROOT).replace('-', '_');
        Path file = Files.writeString(directory.resolve("node.properties"), name + "=value\n");
        assertThatThrownBy(() -> parse("--config=" + file, Map.of(variable, "")))
                .isInstanceOf(CommandLine.ParameterException.class)
                .hasMessageContainingAll("--" + name, "empty", variable);
        assertThatThrownBy(() -> parse("--%s=".formatted(name), Map.of()))
                .isInstanceOf(CommandLine.ParameterException.class)
                .hasMessageContainingAll("--" + name, "empty");
        Files.writeString(file, name + "= \n");
        assertThatThrownBy(() -> parse("--config=" + file, Map.of()))
                .isInstanceOf(CommandLine.ParameterException.class)
                .hasMessageContainingAll("--" + name, "empty", file.toString());
    }

    @Test
    void ignoresTheVariablesOfKubernetesServices() throws IOException {
        Path file = Files.writeString(directory.resolve("node.properties"), "admin-port=1002\n");
        var environment = Map.of(
                "THRONG_ADMIN_PORT", "tcp://10.0.0.1:7401",
                "THRONG_CLIENT_PORT", "udp://10.0.0.2:7400",
                "THRONG_PEER_PORT", "tcp://[fd00::3]:7402");
        NodeOptions options = parse("--config=" + file, environment);
        assertThat(List.of(options.adminPort, options.clientPort, options.peerPort))
                .containsExactly(1002, 7400, 7402);
    }

    @ParameterizedTest
    @CsvSource({"admin-port, x", "admin-port, 70000", "udp, maybe", "client-url, http://a", "credentials, missing"})
    void namesTheSourceOfAnInvalidValue(String name, String value) throws IOException {
        String variable = "THRONG_" + name.toUpperCase(Locale.ROOT).replace('-', '_');
        Path file = Files.writeString(directory.resolve("node.properties"), "%s=%s\n".formatted(name, value));
        String arguments = REQUIRED + " --config=" + file;
        assertThat(captureError(arguments, Map.of())).contains("--%s is from the file %s".formatted(name, file));
        assertThat(captureError(arguments, Map.of(variable, value)))
                .contains("--%s is from the variable %s".formatted(name, variable));
        assertThat(captureError("%s --%s=%s".formatted(arguments, name, value), Map.of(variable, value)))
                .contains("--" + name)
                .doesNotContain("is from");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
    void readsFileWithByteOrderMark(String charsetName) throws IOException {
        Path file = Files.writeString(
                directory.resolve("node.properties"), "\uFEFFnode-id=7\r\nzone=b\r\n", Charset.forName(charsetName));
        NodeOptions options = parse("--config=" + file, Map.of());
        assertThat(options.nodeId).isEqualTo(7);
        assertThat(options.zone).isEqualTo("b");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void defaultsToOneFailureDomainPerKernel() throws IOException {
        String bootId =
                Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
        assertThat(parse("--zookeeper=127.0.0.1:2181", Map.of())
                        .createDescriptor()
                        .failureDomain())
                .isEqualTo("kernel-" + bootId);
    }

    @Test
    void printsHelpDespiteEmptyVariable() {
        var output = new StringWriter();
        CommandLine parser = NodeCommand.createCommandLine(new NodeCommand(), Map.of("THRONG_NODE_CAPACITY", ""));
        parser.getCommandSpec().mixinStandardHelpOptions(true);
        assertThat(parser.setOut(new PrintWriter(output)).execute("--help")).isZero();
        assertThat(output.toString()).contains("--node-capacity");
    }

    /** These options are only parsed: nothing binds or contacts the documentation addresses. */
    @ParameterizedTest
    @CsvSource({
        "--zookeeper=127.0.0.1:2181 --host=192.0.2.1",
        "--zookeeper=127.0.0.1:2181 --bind-host=0.0.0.0",
        "--zookeeper=192.0.2.1:2181"
    })
    void requiresTlsAndCredentialsOffLoopback(String addresses) {
        NodeOptions options = parse(addresses, Map.of());
        assertThat(options.isTlsEnabled()).isTrue();
        assertThatThrownBy(options::getEnsemble).hasMessageContaining("--credentials is required");
        assertThatThrownBy(parse(addresses + " --tls=false", Map.of())::isTlsEnabled)
                .hasMessageContaining("--tls=false");
    }

    @Test
    void defaultsToPlaintextOnLoopback() {
        assertThat(parse(REQUIRED, Map.of()).createDescriptor().clientAddress()).isEqualTo("ws://127.0.0.1:7400");
        assertThat(parse(REQUIRED + " --tls", Map.of()).createDescriptor().adminAddress())
                .isEqualTo("https://127.0.0.1:7401");
    }

    @ParameterizedTest
    @CsvSource({
        "--client-port=7000, 127.0.0.1, 7000",
        "--client-url=ws://a.example:80/path, a.example, 7400",
        "--udp-address=b.example:9, b.example, 9"
    })
    void derivesThePublicUdpAddress(String argument, String expectedHost, int expectedPort) {
        assertThat(parse(argument, Map.of()).getUdpAddress()).isEqualTo(new PublicAddress(expectedHost, expectedPort));
    }

    private static NodeOptions parse(String arguments, Map<String, String> environment) {
        var command = new NodeCommand();
        NodeCommand.createCommandLine(command, environment)
                .parseArgs(Pattern.compile(" ").split(arguments));
        return command.options;
    }

    private static String captureError(String arguments, Map<String, String> environment) {
        var errors = new StringWriter();
        int exitStatus = NodeCommand.createCommandLine(new NodeCommand(), environment)
                .setErr(new PrintWriter(errors))
                .execute(Pattern.compile(" ").split(arguments));
        assertThat(exitStatus).isEqualTo(2);
        return errors.toString();
    }
}
