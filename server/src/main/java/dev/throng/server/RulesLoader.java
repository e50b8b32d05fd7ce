package dev.throng.server;

import dev.throng.rules.GameRules;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/** Loads a studio's {@link GameRules}. */
final class RulesLoader {
    private RulesLoader() {}

    /** Returns the one provider in {@code jar}, or {@link GameRules#NONE} without a jar. */
    static GameRules load(@Nullable Path jar) throws IOException {
        if (jar == null) {
            return GameRules.NONE;
        }
        if (!Files.isRegularFile(jar)) {
            throw new UsageException("--rules=%s is not a file".formatted(jar));
        }
        // The loader stays open: the rules load further classes while the node runs.
        var loader = new URLClassLoader(new URL[] {jar.toUri().toURL()}, GameRules.class.getClassLoader());
        try {
            var providers = ServiceLoader.load(GameRules.class, loader).stream().toList();
            if (providers.size() != 1) {
                throw new UsageException("--rules=%s names %d classes in META-INF/services/%s; expected 1"
                        .formatted(jar, providers.size(), GameRules.class.getName()));
            }
            return providers.getFirst().get();
        } catch (ServiceConfigurationError | LinkageError e) {
            throw new UsageException("--rules=%s failed to load: %s".formatted(jar, e));
        }
    }
}
