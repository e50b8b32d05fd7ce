package dev.throng.server;

import dev.throng.gateway.Gateway;
import dev.throng.gateway.TokenVerifier;
import dev.throng.gateway.token.JwtTokens;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Roster;
import dev.throng.replication.ShardHost;
import dev.throng.world.WorldNode;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Pays one-time costs before a node serves or bots start, since each would stall a tick. See journal/jvm-options.md. */
public final class Preloader {
    private static final List<Class<?>> MODULE_MEMBERS =
            List.of(Identity.class, ShardHost.class, WorldNode.class, Gateway.class);
    private static final String CLASS_SUFFIX = ".class";
    private static final int F_DUPFD = 0;
    private static final int STANDARD_ERROR = 2;

    private Preloader() {}

    /** Initializes the classes that run on the world and gateway threads, which generates their codecs. */
    static void initializeClasses() throws IOException {
        initializeModules(MODULE_MEMBERS);
    }

    /** Initializes every class of the modules that contain {@code members}. */
    public static void initializeModules(List<Class<?>> members) throws IOException {
        try {
            for (Class<?> member : members) {
                Path location = Path.of(member.getProtectionDomain()
                        .getCodeSource()
                        .getLocation()
                        .toURI());
                if (Files.isDirectory(location)) {
                    initializeClasses(location);
                } else {
                    try (FileSystem jar = FileSystems.newFileSystem(location)) {
                        initializeClasses(jar.getPath("/"));
                    }
                }
            }
        } catch (URISyntaxException | ClassNotFoundException e) {
            throw new IOException("the class path is damaged: " + e, e);
        }
    }

    /** The first verification loads the JSON parser and the security providers. */
    static void verifyToken(JwtTokens tokens) {
        try {
            var _ = tokens.verifyToken(tokens.issueToken(new Identity(1, false, Roster.NONE), Duration.ofDays(1)));
        } catch (TokenVerifier.InvalidTokenException e) {
            throw new IllegalStateException("the node rejects its own token", e);
        }
    }

    /**
     * Linux doubles a process's descriptor table on demand, and each time blocks the accepting thread for an RCU grace
     * period of about 30 ms. The table never shrinks, so one descriptor with a high number prevents that.
     */
    @SuppressWarnings("restricted") // The JDK cannot choose the number of a descriptor.
    public static void growDescriptorTable(int descriptorCount) {
        if (!System.getProperty("os.name").equals("Linux")) {
            return;
        }
        Linker linker = Linker.nativeLinker();
        ValueLayout integer = ValueLayout.JAVA_INT;
        MethodHandle fcntl = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("fcntl"),
                FunctionDescriptor.of(integer, integer, integer, integer),
                Linker.Option.firstVariadicArg(2));
        try {
            // The call fails for a number above the process's limit.
            int number = descriptorCount;
            while (number > 0 && (int) fcntl.invokeExact(STANDARD_ERROR, F_DUPFD, number) < 0) {
                number /= 2;
            }
        } catch (Throwable e) {
            throw new IllegalStateException("fcntl could not be called", e);
        }
    }

    private static void initializeClasses(Path root) throws IOException, ClassNotFoundException {
        try (Stream<Path> files = Files.walk(root.resolve("dev"))) {
            for (Path file : files.toList()) {
                String name = root.relativize(file)
                        .toString()
                        .replace(root.getFileSystem().getSeparator(), ".");
                if (name.endsWith(CLASS_SUFFIX)) {
                    Class.forName(name.substring(0, name.length() - CLASS_SUFFIX.length()));
                }
            }
        }
    }
}
