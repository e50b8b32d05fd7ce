package dev.throng.protocol.datagram;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * AES-128-GCM of the system's OpenSSL 3, for all connections of one thread. Each packet sets its key again, which is cheaper than the
 * cache misses of a key schedule per connection. Native code reads and writes only {@link #memory}. See journal/session-path.md.
 */
final class OpenSslGcm {
    private static final int KEY_BYTES = DatagramOffer.KEY_BYTES;
    private static final int NONCE_BYTES = PacketCipher.HEADER_BYTES;
    private static final int TAG_BYTES = PacketCipher.TAG_BYTES;

    /** {@code OSSL_PARAM} has a name, a type, a pointer, a size and a result size, of 8 bytes each. */
    private static final int PARAMETER_BYTES = 40;

    private static final int OSSL_PARAM_OCTET_STRING = 5;

    // The layout of the memory. The parameter list has the tag, and a terminator of zeros.
    private static final int PARAMETERS_OFFSET = 0;
    private static final int PARAMETER_DATA_OFFSET = PARAMETERS_OFFSET + 2 * Long.BYTES;
    private static final int PARAMETER_NAME_OFFSET = PARAMETERS_OFFSET + 2 * PARAMETER_BYTES;
    private static final int OUTPUT_LENGTH_OFFSET = PARAMETER_NAME_OFFSET + Long.BYTES;
    private static final int KEY_OFFSET = OUTPUT_LENGTH_OFFSET + Long.BYTES;
    private static final int BODY_OFFSET = 128;
    private static final int DATAGRAM_OFFSET = BODY_OFFSET - NONCE_BYTES;

    private static final OpenSslCipherFunctions.@Nullable Table FUNCTIONS =
            OpenSslCipherFunctions.findFunctions("AES-128-GCM");

    /** The compiler inlines only a constant handle. The class is initialized only if the functions exist. */
    private static final class Calls {
        static final OpenSslCipherFunctions.Table TABLE = Objects.requireNonNull(FUNCTIONS);
        static final MethodHandle NEW_CONTEXT = TABLE.linkFunction(1, JAVA_LONG, 1);
        static final MethodHandle ENCRYPT_INIT = TABLE.linkFunction(2, JAVA_INT, 6);
        static final MethodHandle DECRYPT_INIT = TABLE.linkFunction(3, JAVA_INT, 6);
        static final MethodHandle UPDATE = TABLE.linkFunction(4, JAVA_INT, 6);
        static final MethodHandle FINAL = TABLE.linkFunction(5, JAVA_INT, 4);
        static final MethodHandle FREE_CONTEXT = TABLE.linkFunction(7, null, 1);
        static final MethodHandle GET_PARAMETERS = TABLE.linkFunction(10, JAVA_INT, 2);

        private Calls() {}
    }

    /** Keeps its arena reachable, which frees {@link #context} too. */
    private final ByteBuffer memory;

    private final long address;
    private final long context;

    @SuppressWarnings("restricted")
    private OpenSslGcm() {
        Arena arena = Arena.ofAuto();
        MemorySegment segment = arena.allocate(DATAGRAM_OFFSET + DatagramFormat.MAX_DATAGRAM_BYTES, 64);
        address = segment.address();
        memory = segment.asByteBuffer()
                .order(ByteOrder.nativeOrder())
                .put(PARAMETER_NAME_OFFSET, "tag".getBytes(StandardCharsets.US_ASCII))
                .putLong(PARAMETERS_OFFSET, address + PARAMETER_NAME_OFFSET)
                .putInt(PARAMETERS_OFFSET + Long.BYTES, OSSL_PARAM_OCTET_STRING)
                .putLong(PARAMETER_DATA_OFFSET + Long.BYTES, TAG_BYTES);
        context = createContext();
        var _ = MemorySegment.ofAddress(context).reinterpret(arena, OpenSslGcm::freeContext);
    }

    /** Returns null if the system lacks the library. */
    static @Nullable OpenSslGcm tryCreate() {
        return FUNCTIONS == null ? null : new OpenSslGcm();
    }

    /** Appends the ciphertext and the tag to the nonce in {@code datagram}. The halves of the key are in native byte order. */
    void encryptPacket(long firstKeyHalf, long secondKeyHalf, byte[] plaintext, int length, byte[] datagram) {
        setParameters(firstKeyHalf, secondKeyHalf, length);
        memory.put(DATAGRAM_OFFSET, datagram, 0, NONCE_BYTES).put(BODY_OFFSET, plaintext, 0, length);
        try {
            requireSuccess((int) Calls.ENCRYPT_INIT.invokeExact(
                    context,
                    address + KEY_OFFSET,
                    (long) KEY_BYTES,
                    address + DATAGRAM_OFFSET,
                    (long) NONCE_BYTES,
                    0L));
            requireSuccess(transformBody(length));
            requireSuccess((int) Calls.GET_PARAMETERS.invokeExact(context, address + PARAMETERS_OFFSET));
        } catch (Throwable e) {
            throw new IllegalStateException("cannot encrypt plaintextBytes=" + length, e);
        }
        memory.get(BODY_OFFSET, datagram, NONCE_BYTES, length + TAG_BYTES);
    }

    /** Fills {@code length} bytes of {@code plaintext} if {@code datagram} is authentic, and returns whether it is. */
    boolean decryptPacket(long firstKeyHalf, long secondKeyHalf, byte[] datagram, int length, byte[] plaintext) {
        setParameters(firstKeyHalf, secondKeyHalf, length);
        memory.put(DATAGRAM_OFFSET, datagram, 0, NONCE_BYTES + length + TAG_BYTES);
        try {
            requireSuccess((int) Calls.DECRYPT_INIT.invokeExact(
                    context,
                    address + KEY_OFFSET,
                    (long) KEY_BYTES,
                    address + DATAGRAM_OFFSET,
                    (long) NONCE_BYTES,
                    address + PARAMETERS_OFFSET));
            if (transformBody(length) != 1) {
                return false;
            }
        } catch (Throwable e) {
            throw new IllegalStateException("cannot decrypt plaintextBytes=" + length, e);
        } finally {
            Reference.reachabilityFence(memory);
        }
        memory.get(BODY_OFFSET, plaintext, 0, length);
        return true;
    }

    private void setParameters(long firstKeyHalf, long secondKeyHalf, int length) {
        Objects.checkIndex(length - 1, DatagramFormat.MAX_DATAGRAM_BYTES - PacketCipher.OVERHEAD_BYTES);
        memory.putLong(KEY_OFFSET, firstKeyHalf)
                .putLong(KEY_OFFSET + Long.BYTES, secondKeyHalf)
                .putLong(PARAMETER_DATA_OFFSET, address + BODY_OFFSET + length);
    }

    /** Transforms the body in place. Returns the status of the final step, which computes or verifies the tag. */
    private int transformBody(long length) throws Throwable {
        long body = address + BODY_OFFSET;
        long outputLength = address + OUTPUT_LENGTH_OFFSET;
        requireSuccess((int) Calls.UPDATE.invokeExact(context, body, outputLength, length, body, length));
        return (int) Calls.FINAL.invokeExact(context, body + length, outputLength, 0L);
    }

    private static long createContext() {
        long created;
        try {
            created = (long) Calls.NEW_CONTEXT.invokeExact(Calls.TABLE.providerContext());
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call OpenSSL's newctx", e);
        }
        if (created == 0) {
            throw new IllegalStateException("OpenSSL's newctx returned NULL");
        }
        return created;
    }

    private static void freeContext(MemorySegment context) {
        try {
            Calls.FREE_CONTEXT.invokeExact(context.address());
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call OpenSSL's freectx", e);
        }
    }

    private static void requireSuccess(int status) {
        if (status != 1) {
            throw new IllegalStateException("OpenSSL returned status=" + status);
        }
    }
}
