package dev.throng.server.rules;

import dev.throng.protocol.game.Limits;
import dev.throng.rules.GameRules;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Loads a studio's {@link GameRules}. A jar that cannot run gets an {@link IllegalArgumentException} with the cause. */
public final class RulesLoader {
    private static final long DEFAULT_STACK_BYTES = 0;

    private RulesLoader() {}

    /**
     * Returns the one provider in {@code jar}, with its own libraries and a budget for each call. Its methods need a thread with
     * {@link RulesBudget#THREAD_STACK_BYTES}. Only rules that ask for their code source read {@code file}.
     */
    public static GameRules load(RulesJar jar, Path file) throws IOException {
        if (!jar.classPath().isEmpty()) {
            throw new IllegalArgumentException(
                    "its manifest has Class-Path: %s; bundle the libraries in the jar, and remove that attribute"
                            .formatted(String.join(" ", jar.classPath())));
        }
        var loader = new RulesClassLoader(
                JarInstrumenter.instrumentClasses(jar.filesByName()),
                jar.manifest(),
                file.toUri().toURL(),
                List.of(),
                RulesClassLoader.API_LOADER);
        ServiceLoader.Provider<GameRules> provider = findProvider(loader);
        requireLibraries(jar, provider.type());
        return callOnNewThread(RulesBudget.THREAD_STACK_BYTES, () -> createRules(loader, provider));
    }

    /**
     * Returns the rules as entries of world formats 2 and 3 ran them: without a budget, on a stack of the default size,
     * with the node's libraries first, and with the location and the {@code Class-Path} of the jar at {@code file}.
     */
    public static GameRules loadForFormat3(RulesJar jar, Path file) throws IOException {
        List<URL> classPath = new ArrayList<>(List.of(file.toUri().toURL()));
        for (String entry : jar.classPath()) {
            URI library = file.toUri().resolve(entry);
            boolean absolute = entry.startsWith("/") || entry.startsWith("file:");
            if (absolute && !Files.exists(Path.of(library))) {
                throw new IllegalArgumentException(
                        "log entries of an earlier release need its Class-Path library=%s".formatted(entry));
            }
            classPath.add(library.toURL());
        }
        var loader = new RulesClassLoader(
                jar.filesByName(), jar.manifest(), classPath.getFirst(), classPath, GameRules.class.getClassLoader());
        GameRules rules = createRules(GameRules.class.getClassLoader(), findProvider(loader));
        return new GameRules() {
            @Override
            public byte[] createState(long avatarId) {
                return callOnNewThread(DEFAULT_STACK_BYTES, () -> rules.createState(avatarId));
            }

            @Override
            public Optional<byte[]> applyAction(Actor actor, byte[] payload) {
                return callOnNewThread(DEFAULT_STACK_BYTES, () -> rules.applyAction(actor, payload));
            }
        };
    }

    /** {@code rules} must come from {@link #load}. */
    static int readStateVersion(GameRules rules) {
        try {
            int stateVersion = callOnNewThread(RulesBudget.THREAD_STACK_BYTES, rules::getStateVersion);
            Limits.requireRange("getStateVersion()", stateVersion, 0, Integer.MAX_VALUE);
            return stateVersion;
        } catch (GuardedRules.Failure e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    private static ServiceLoader.Provider<GameRules> findProvider(ClassLoader loader) {
        try {
            var providers = ServiceLoader.load(GameRules.class, loader).stream().toList();
            if (providers.size() != 1) {
                throw new IllegalArgumentException("it names %d classes in META-INF/services/%s; expected 1"
                        .formatted(providers.size(), GameRules.class.getName()));
            }
            return providers.getFirst();
        } catch (ServiceConfigurationError | LinkageError e) {
            throw new IllegalArgumentException(e.toString(), e);
        }
    }

    private static GameRules createRules(ClassLoader contextLoader, ServiceLoader.Provider<GameRules> provider) {
        try {
            return new GuardedRules(
                    GuardedRules.runCall(contextLoader, RulesBudget.MAX_INITIALIZER_STEPS, provider::get),
                    contextLoader);
        } catch (GuardedRules.Failure e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    /** Follows calls and fields through the provider's packages. Those of a bundled library can lead to optional dependencies. */
    private static void requireLibraries(RulesJar jar, Class<?> providerClass) {
        String providerName = providerClass.getName().replace('.', '/');
        String packagePrefix = providerName.substring(0, providerName.lastIndexOf('/') + 1);
        Set<String> seenNames = new HashSet<>(List.of(providerName));
        Queue<String> pendingNames = new ArrayDeque<>(seenNames);
        while (!pendingNames.isEmpty()) {
            String name = pendingNames.remove();
            byte[] bytes = jar.filesByName().get(name + ".class");
            if (bytes == null) {
                requireApiClass(name.replace('/', '.'));
            } else if (packagePrefix.isEmpty() ? !name.contains("/") : name.startsWith(packagePrefix)) {
                for (PoolEntry entry : ClassFile.of().parse(bytes).constantPool()) {
                    if (entry instanceof MemberRefEntry member
                            && !member.owner().asSymbol().isArray()
                            && seenNames.add(member.owner().asInternalName())) {
                        pendingNames.add(member.owner().asInternalName());
                    }
                }
            }
        }
    }

    private static void requireApiClass(String className) {
        try {
            RulesClassLoader.API_LOADER.loadClass(className);
        } catch (ClassNotFoundException e) {
            throw new IllegalArgumentException(
                    "it uses class=%s, which it does not contain; bundle that library in the jar".formatted(className),
                    e);
        }
    }

    private static <T> T callOnNewThread(long stackBytes, Supplier<T> call) {
        try {
            return CompletableFuture.supplyAsync(
                            call, Thread.ofPlatform().name("rules").daemon().stackSize(stackBytes)::start)
                    .join();
        } catch (CompletionException e) {
            throw switch (e.getCause()) {
                case RuntimeException failure -> failure;
                case Error error -> throw error;
                case null, default -> e;
            };
        }
    }
}
