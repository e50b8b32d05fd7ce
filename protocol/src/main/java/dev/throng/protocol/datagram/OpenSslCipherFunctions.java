package dev.throng.protocol.datagram;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds a cipher's functions in the provider that the system's OpenSSL 3 selects for it. They are the public interface of
 * provider-cipher(7). The EVP functions on top of them would add about 0.2 µs to each packet.
 */
@SuppressWarnings("restricted")
final class OpenSslCipherFunctions {
    /** With {@code -Dthrong.openssl=false}, the JDK encrypts the datagrams. */
    private static final String PROPERTY = "throng.openssl";

    private static final String LIBRARY_NAME = "libcrypto.so.3";

    /** The library's exit handler would free state that daemon threads still use. */
    private static final long OPENSSL_INIT_NO_ATEXIT = 0x80000;

    private static final long OSSL_OP_CIPHER = 2;

    /** {@code OSSL_ALGORITHM} has pointers to the names, the properties, the {@code OSSL_DISPATCH} array and a description. */
    private static final int ALGORITHM_BYTES = 32;

    private static final int IMPLEMENTATION_OFFSET = 16;

    /** {@code OSSL_DISPATCH} has an {@code int} identifier and a function pointer. */
    private static final int DISPATCH_BYTES = 16;

    /** Those of {@code OSSL_FUNC_CIPHER_NEWCTX}, {@code ENCRYPT_INIT}, {@code DECRYPT_INIT}, {@code UPDATE}, {@code FINAL}, {@code FREECTX} and {@code GET_CTX_PARAMS}. */
    private static final Set<Integer> REQUIRED_IDS = Set.of(1, 2, 3, 4, 5, 7, 10);

    record Table(long providerContext, Map<Integer, Long> addressesById) {
        /** Each parameter is a pointer or a {@code size_t}, passed as a {@code long}. The function must be brief. */
        MethodHandle linkFunction(int functionId, @Nullable ValueLayout result, int parameterCount) {
            MemoryLayout[] parameters = createParameters(parameterCount);
            return Linker.nativeLinker()
                    .downcallHandle(
                            MemorySegment.ofAddress(Objects.requireNonNull(addressesById.get(functionId))),
                            result == null
                                    ? FunctionDescriptor.ofVoid(parameters)
                                    : FunctionDescriptor.of(result, parameters),
                            Linker.Option.critical(false));
        }
    }

    private OpenSslCipherFunctions() {}

    /** Returns null if the library or the cipher is unavailable, or if native access is denied. */
    static @Nullable Table findFunctions(String cipherName) {
        if (!Boolean.parseBoolean(System.getProperty(PROPERTY, "true"))
                || ValueLayout.ADDRESS.byteSize() != Long.BYTES) {
            return null;
        }
        try (var arena = Arena.ofConfined()) {
            SymbolLookup library = SymbolLookup.libraryLookup(LIBRARY_NAME, Arena.global());
            callFunction(library, "OPENSSL_init_crypto", OPENSSL_INIT_NO_ATEXIT, 0L);
            // The cipher is never freed, which keeps its provider loaded.
            long cipher = callFunction(
                    library,
                    "EVP_CIPHER_fetch",
                    0L,
                    arena.allocateFrom(cipherName).address(),
                    0L);
            if (cipher == 0) {
                return null;
            }
            long provider = callFunction(library, "EVP_CIPHER_get0_provider", cipher);
            long algorithms = callFunction(
                    library,
                    "OSSL_PROVIDER_query_operation",
                    provider,
                    OSSL_OP_CIPHER,
                    arena.allocate(JAVA_INT).address());
            Map<Integer, Long> addressesById = readFunctions(algorithms, cipherName);
            return addressesById.keySet().containsAll(REQUIRED_IDS)
                    ? new Table(callFunction(library, "OSSL_PROVIDER_get0_provider_ctx", provider), addressesById)
                    : null;
        } catch (IllegalArgumentException | IllegalCallerException | UnsupportedOperationException _) {
            return null;
        }
    }

    /** Both arrays end with an element of zeros. */
    private static Map<Integer, Long> readFunctions(long algorithms, String cipherName) {
        MemorySegment memory = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
        Map<Integer, Long> addressesById = new HashMap<>();
        for (long algorithm = algorithms;
                algorithm != 0 && memory.get(JAVA_LONG, algorithm) != 0 && addressesById.isEmpty();
                algorithm += ALGORITHM_BYTES) {
            if (List.of(memory.getString(memory.get(JAVA_LONG, algorithm)).split(":"))
                    .contains(cipherName)) {
                for (long entry = memory.get(JAVA_LONG, algorithm + IMPLEMENTATION_OFFSET);
                        memory.get(JAVA_INT, entry) != 0;
                        entry += DISPATCH_BYTES) {
                    addressesById.put(memory.get(JAVA_INT, entry), memory.get(JAVA_LONG, entry + Long.BYTES));
                }
            }
        }
        return addressesById;
    }

    private static long callFunction(SymbolLookup library, String name, Long... arguments) {
        MethodHandle function = Linker.nativeLinker()
                .downcallHandle(
                        library.find(name).orElseThrow(() -> new IllegalArgumentException("no function " + name)),
                        FunctionDescriptor.of(JAVA_LONG, createParameters(arguments.length)));
        try {
            return (long) function.invokeWithArguments(List.of(arguments));
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call function=" + name, e);
        }
    }

    private static MemoryLayout[] createParameters(int count) {
        var parameters = new MemoryLayout[count];
        Arrays.fill(parameters, JAVA_LONG);
        return parameters;
    }
}
