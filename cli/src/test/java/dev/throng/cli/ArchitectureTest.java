package dev.throng.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.simpleName;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.nio.file.CopyOption;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    /** A module may depend only on those before it. */
    private static final List<String> MODULES = List.of(
            "protocol",
            "rules",
            "replication",
            "world",
            "gateway",
            "client",
            "server",
            "loadtest",
            "simulation",
            "cli");

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.throng");

    /** The code that the simulator runs on one thread under a seed. */
    private static final DescribedPredicate<JavaClass> PROTOCOL_CODE = resideInAnyPackage(
                    getPackages(MODULES.subList(0, MODULES.indexOf("server"))))
            .and(not(resideInAPackage("dev.throng.client.netty..")))
            .and(not(describe(
                    "FileStorage", type -> type.getName().startsWith("dev.throng.replication.storage.FileStorage"))));

    private static final Set<String> NONDETERMINISTIC_TYPES = Set.of(
            "java.lang.Thread",
            "java.lang.ProcessBuilder",
            "java.security.SecureRandom",
            "java.util.Timer",
            "java.util.IdentityHashMap",
            "java.util.concurrent.Executors",
            "java.util.concurrent.ThreadLocalRandom",
            "java.util.concurrent.ForkJoinPool",
            "java.net.Socket",
            "java.net.InetAddress",
            "java.io.File");

    private static final Set<String> NONDETERMINISTIC_METHODS = Set.of(
            "java.lang.System.nanoTime()",
            "java.lang.System.currentTimeMillis()",
            "java.lang.System.identityHashCode(java.lang.Object)",
            "java.lang.Math.random()",
            "java.time.Instant.now()",
            "java.time.InstantSource.system()",
            "java.util.UUID.randomUUID()",
            "java.util.Random.<init>()",
            "java.util.SplittableRandom.<init>()",
            "java.util.Collections.shuffle(java.util.List)");

    private static final class ReadsSystemClock {
        @SuppressWarnings("unused") // Only its bytecode is read.
        long getTime() {
            return System.nanoTime();
        }
    }

    @Test
    void modulesDependOnlyOnEarlierModules() {
        for (int index = 0; index < MODULES.size() - 1; index++) {
            noClasses()
                    .that()
                    .resideInAnyPackage(getPackages(MODULES.subList(index, index + 1)))
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(getPackages(MODULES.subList(index + 1, MODULES.size())))
                    .check(CLASSES);
        }
    }

    @Test
    void checkerSharesNoLogicWithServer() {
        noClasses()
                .that()
                .resideInAnyPackage("dev.throng.loadtest.check..", "dev.throng.loadtest.history..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(getPackages(List.of("replication", "world", "gateway", "server")))
                .check(CLASSES);
    }

    /** A rename without an fsync before and after it can leave an empty file, or none, after a power cut. */
    @Test
    void onlyClassesThatSyncRenameFiles() {
        noClasses()
                .that()
                .haveNameNotMatching(".*\\.(DurableFiles|FileStorage)")
                .should()
                .callMethod(Files.class, "move", Path.class, Path.class, CopyOption[].class)
                .check(CLASSES);
    }

    /** {@link Files#exists} also returns false after an I/O error, and its caller would then replace the file. */
    @Test
    void dataDirectoryTellsMissingFilesFromUnreadableOnes() {
        noClasses()
                .that()
                .resideInAnyPackage("dev.throng.replication..", "dev.throng.server", "dev.throng.server.registry")
                .should()
                .callMethod(Files.class, "exists", Path.class, LinkOption[].class)
                .check(CLASSES);
    }

    @Test
    void protocolCodeDoesNoIo() {
        noClasses()
                .that(PROTOCOL_CODE)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "java.nio.file..",
                        "java.nio.channels..",
                        "java.net.http..",
                        "io.netty..",
                        "org.apache.zookeeper..")
                .check(CLASSES);
    }

    @Test
    void protocolCodeUsesNoSystemClockThreadOrUnseededRandomSource() {
        createDeterminismRule(PROTOCOL_CODE).check(CLASSES);
    }

    @Test
    void determinismRuleDetectsSystemClock() {
        JavaClasses violating = new ClassFileImporter().importClasses(ReadsSystemClock.class);
        assertThat(createDeterminismRule(simpleName("ReadsSystemClock"))
                        .evaluate(violating)
                        .hasViolation())
                .isTrue();
    }

    private static ArchRule createDeterminismRule(DescribedPredicate<JavaClass> scope) {
        DescribedPredicate<JavaAccess<?>> nondeterministic = describe(
                "the target is nondeterministic",
                access -> NONDETERMINISTIC_TYPES.contains(
                                access.getTargetOwner().getName())
                        || NONDETERMINISTIC_METHODS.contains(access.getTarget().getFullName()));
        return noClasses().that(scope).should().accessTargetWhere(nondeterministic);
    }

    private static String[] getPackages(List<String> modules) {
        return modules.stream().map(module -> "dev.throng." + module + "..").toArray(String[]::new);
    }
}
