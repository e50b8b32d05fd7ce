package dev.throng.server.rules;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.rules.GameRules;
import dev.throng.testing.ExpectedFailure;
import dev.throng.world.entity.RulesCall;
import dev.throng.world.entity.RulesOutcome;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class RulesProcessPoolTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "while (n > 0) {}",
                "List<?> list = List.of(); while (n-- > 0) list = List.of(list, list); list.hashCode();",
                "java.util.function.IntFunction<Object> allocator = ArrayList::new; allocator.apply(2_000_000_000);",
                "new ArrayList<Object>() {}.ensureCapacity(2_000_000_000);",
                "String.format(\"%.2000000000f\", 1.0);",
                "try { Runtime.class.getMethod(\"halt\", int.class).invoke(Runtime.getRuntime(), 0); } catch (Exception e) {}"
            })
    void abortsRunawayCallAndRunsTheNext(String statements) throws Exception {
        try (var pool = startPool("int run(int n) { if (n > 0) { %s } return 7; }".formatted(statements))) {
            assertThat(evaluateAction(pool, 60).kind()).isEqualTo(RulesOutcome.Kind.ABORTED);
            assertThat(evaluateAction(pool, 0).state()).containsExactly(7);
        }
    }

    /** The JVM runs an initializer once. Of five calls, one process gets the first use of the class and two later ones. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "return Table.values.length;",
                "try { return Table.values.length; } catch (Throwable e) { return 1; }",
                "return new Subtable().hashCode();",
                "return Index.length;"
            })
    void abortsEveryUseOfClassWhoseInitializerExceededItsLimit(String statement) throws Exception {
        try (var pool = startPool("""
                static class Table { static long[] values = new long[200_000_000]; }
                static class Subtable extends Table {}
                static class Index { static int length = Table.values.length; }
                int run(int n) { if (n == 1) { %s } return 6 / n; }""".formatted(statement))) {
            for (int attempt = 0; attempt < 5; attempt++) {
                assertThat(evaluateAction(pool, 1).kind()).isEqualTo(RulesOutcome.Kind.ABORTED);
            }
            assertThat(evaluateAction(pool, 0).kind()).isEqualTo(RulesOutcome.Kind.REJECTED);
            assertThat(evaluateAction(pool, 2).state()).containsExactly(3);
        }
    }

    @Test
    void abortsEveryUseOfServiceWhoseInitializerExceededItsLimit() throws Exception {
        Map<String, byte[]> files = TestJars.compileRules(directory, """
                public static class Table implements Runnable { static long[] values = new long[200_000_000]; public void run() {} }
                int run(int n) { return ServiceLoader.load(Runnable.class).findFirst().orElseThrow().hashCode(); }""");
        files.put("META-INF/services/java.lang.Runnable", "Rules$Table".getBytes(UTF_8));
        try (var pool = RulesProcessPool.start(TestJars.packJar(files), getJarFile())) {
            for (int attempt = 0; attempt < 5; attempt++) {
                assertThat(evaluateAction(pool, 1).kind()).isEqualTo(RulesOutcome.Kind.ABORTED);
            }
        }
    }

    /** A language without checked exceptions lets the {@code InvocationTargetException} pass without a handler. */
    @Test
    void abortsCallWhoseExceededLimitIsWrappedInCheckedException() throws Exception {
        try (var pool = startPool("""
                interface Call<X extends Exception> { Object run() throws X; }
                static <X extends Exception> Object callUnchecked(Call<Exception> call) throws X { return ((Call<X>) (Call<?>) call).run(); }
                public static void loop() { while (true) {} }
                int run(int n) { return Rules.<RuntimeException>callUnchecked(() -> Rules.class.getMethod("loop").invoke(null)).hashCode(); }""")) {
            assertThat(evaluateAction(pool, 1).kind()).isEqualTo(RulesOutcome.Kind.ABORTED);
        }
    }

    @Test
    void abortsCallThatCatchesStackOverflowWrappedByReflection() throws Exception {
        try (var pool = startPool("""
                public static int overflow() { var list = new ArrayList<Object>(); list.add(list); return list.hashCode(); }
                int run(int n) { try { return (Integer) Rules.class.getMethod("overflow").invoke(null); } catch (Exception e) { return 1; } }""")) {
            assertThat(evaluateAction(pool, 1).kind()).isEqualTo(RulesOutcome.Kind.ABORTED);
        }
    }

    /** Each process fills the cache in its first call, and only that call exceeds the budget. */
    @Test
    void fillingCacheIsNotReportedAsNondeterminism() throws Exception {
        try (var pool = startPool("""
                static byte[] cache;
                int run(int n) { if (cache == null) cache = new byte[6_000_000]; return new byte[n * 100_000].length > 0 ? 1 : 0; }""")) {
            RulesOutcome first = evaluateAction(pool, 60);
            assertThat(first.kind()).isEqualTo(RulesOutcome.Kind.ABORTED);
            assertThat(List.of(evaluateAction(pool, 60), evaluateAction(pool, 60)))
                    .anyMatch(outcome -> outcome.kind() == RulesOutcome.Kind.ACCEPTED)
                    .noneMatch(first::contradictsOutcome);
        }
    }

    @Test
    void repeatsCallWhoseProcessEndedOnce() throws Exception {
        Path marker = Files.createFile(directory.resolve("marker"));
        try (var pool = startPool("""
                int run(int n) {
                    java.util.function.IntConsumer exit = Runtime.getRuntime()::halt;
                    if (new java.io.File("%s").delete()) exit.accept(1);
                    return n;
                }""".formatted(marker))) {
            assertThat(evaluateAction(pool, 3).state()).containsExactly(3);
            assertThat(marker).doesNotExist();
        }
    }

    @Test
    void outputAndExceptionsOfTheRulesLeaveRepliesIntact() throws Exception {
        try (var pool = startPool("int run(int n) { System.out.println(); return 6 / n; }")) {
            assertThat(evaluateAction(pool, 0).kind()).isEqualTo(RulesOutcome.Kind.REJECTED);
            assertThat(evaluateAction(pool, 2).state()).containsExactly(3);
        }
    }

    @Test
    void codeSourceIsTheFileOfTheJar() throws Exception {
        Files.write(getJarFile(), new byte[5]);
        try (var pool = startPool("""
                int run(int n) {
                    return (int) new java.io.File(java.net.URI.create(getClass().getProtectionDomain().getCodeSource().getLocation().toString())).length();
                }""")) {
            assertThat(evaluateAction(pool, 0).state()).containsExactly(5);
        }
    }

    @Test
    void childInheritsPropertiesAndModuleOptionsButNoAgentOrCollector() throws Exception {
        byte[] jar = TestJars.packJar(TestJars.compileRules(directory, """
                int run(int n) {
                    return Object.class.getModule().isOpen("java.lang", getClass().getModule()) ? Integer.getInteger("bonus", 0) : -1;
                }"""));
        List<String> options = List.of(
                "-Dbonus=9",
                "--add-opens=java.base/java.lang=ALL-UNNAMED",
                "-XX:+UseZGC",
                "-javaagent:missing.jar",
                "-Dcom.sun.management.config.file=missing");
        try (var pool = RulesProcessPool.start(jar, getJarFile(), options)) {
            assertThat(evaluateAction(pool, 0).state()).containsExactly(9);
        }
    }

    @Test
    void previewJarRunsWithTheNodeOptionAndIsRefusedWithoutIt() throws Exception {
        var files = TestJars.compileRules(directory, "int run(int n) { return n; }");
        // minor_version=65535 marks a class that uses preview features.
        Arrays.fill(Objects.requireNonNull(files.get("Rules.class")), 4, 6, (byte) 0xff);
        byte[] jar = TestJars.packJar(files);

        assertThatThrownBy(() -> RulesProcessPool.start(jar, getJarFile(), List.of()))
                .hasMessageContaining("loading the rules jar");
        try (var pool = RulesProcessPool.start(jar, getJarFile(), List.of("--enable-preview"))) {
            assertThat(evaluateAction(pool, 3).state()).containsExactly(3);
        }
    }

    @Test
    @ExpectedFailure("ABORTED")
    void slowStaticInitializerDoesNotCountTowardTheCallTimeout() throws Exception {
        try (var pool = startPool("""
                static class Table {
                    static int value = new java.util.concurrent.CompletableFuture<Integer>()
                            .completeOnTimeout(1, 120, java.util.concurrent.TimeUnit.SECONDS).join();
                }
                int run(int n) { return Table.value; }""")) {
            assertThat(evaluateAction(pool, 0).kind()).isEqualTo(RulesOutcome.Kind.ACCEPTED);
        }
    }

    @Test
    @ExpectedFailure("start after the installation was removed")
    void childStartsAfterTheInstallationWasRemoved() throws Exception {
        byte[] jar = TestJars.packJar(TestJars.compileRules(directory, "int run(int n) { return n; }"));
        Path installation = Files.createDirectory(directory.resolve("lib"));
        List<String> links = new ArrayList<>();
        for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
            links.add(Files.createSymbolicLink(
                            installation.resolve("entry" + links.size()),
                            Path.of(entry).toAbsolutePath())
                    .toString());
        }
        ThrowingCallable startChild = () -> {
            try (var process = new RulesProcess(List.of(), String.join(File.pathSeparator, links), getJarFile())) {
                process.loadJar(jar);
            }
        };
        assertThatCode(startChild).doesNotThrowAnyException();
        Files.move(installation, directory.resolve("previous-lib"));

        assertThatCode(startChild)
                .as("start after the installation was removed")
                .doesNotThrowAnyException();
    }

    private RulesProcessPool startPool(String members) throws IOException {
        return RulesProcessPool.start(TestJars.packJar(TestJars.compileRules(directory, members)), getJarFile());
    }

    private Path getJarFile() {
        return directory.resolve("rules.jar");
    }

    private static RulesOutcome evaluateAction(RulesProcessPool pool, int payload) throws Exception {
        var actor = new GameRules.Actor(1, 1, 0, 0, 0, false, List.of(), new byte[0]);
        return pool.evaluateCall(new RulesCall.ApplyAction(actor, new byte[] {(byte) payload}), () -> false)
                .get();
    }
}
