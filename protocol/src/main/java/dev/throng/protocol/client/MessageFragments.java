package dev.throng.protocol.client;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * Splits a large gateway message into WebSocket messages of one packet each; an instance reassembles those of one
 * connection. A browser reports only whole messages, so it could not otherwise tell a slow downlink from a silent gateway.
 */
public final class MessageFragments {
    /** The size limit of a WebSocket message from a gateway. */
    public static final int MAX_FRAGMENT_BYTES = 1400;

    public static final int MAX_PAYLOAD_BYTES = MAX_FRAGMENT_BYTES - 1;

    public static final byte FRAGMENT_TAG = 32;
    private static final byte LAST_FRAGMENT_TAG = 33;

    /** A buffer that has held a larger message is not reused. */
    private static final int MAX_RETAINED_BYTES = 8 << 10;

    private ByteWriter message = new ByteWriter();
    private boolean complete;

    public static boolean isFragmentTag(byte tag) {
        return tag == FRAGMENT_TAG || tag == LAST_FRAGMENT_TAG;
    }

    /** Returns the next fragment of a message whose last {@code remainingBytes} start at {@code offset}. */
    public static byte[] encodeFragment(byte[] bytes, int offset, int remainingBytes) {
        var fragment = new byte[1 + Math.min(remainingBytes, MAX_PAYLOAD_BYTES)];
        fragment[0] = remainingBytes > MAX_PAYLOAD_BYTES ? FRAGMENT_TAG : LAST_FRAGMENT_TAG;
        System.arraycopy(bytes, offset, fragment, 1, fragment.length - 1);
        return fragment;
    }

    /** Returns the message that the fragment completes, or null if more follow. It is valid until the next call. */
    public @Nullable ByteWriter addFragment(byte[] bytes, int offset, int length) {
        if (complete) {
            message.clear();
        }
        if (message.size() + length - 1 > SessionLimits.MAX_GATEWAY_MESSAGE_BYTES) {
            throw new MalformedMessageException("fragments exceed maxBytes=" + SessionLimits.MAX_GATEWAY_MESSAGE_BYTES);
        }
        message.writeRaw(bytes, offset + 1, length - 1);
        complete = bytes[offset] == LAST_FRAGMENT_TAG;
        ByteWriter result = complete ? message : null;
        if (complete && message.size() > MAX_RETAINED_BYTES) {
            message = new ByteWriter();
        }
        return result;
    }
}
