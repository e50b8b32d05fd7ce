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

    private @Nullable ByteWriter incompleteMessage;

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

    /** Returns the message that the fragment completes, or null if more fragments follow. */
    public byte @Nullable [] addFragment(byte[] bytes, int offset, int length) {
        ByteWriter message = incompleteMessage == null ? new ByteWriter(2 * MAX_FRAGMENT_BYTES) : incompleteMessage;
        if (message.size() + length - 1 > SessionLimits.MAX_GATEWAY_MESSAGE_BYTES) {
            throw new MalformedMessageException("fragments exceed maxBytes=" + SessionLimits.MAX_GATEWAY_MESSAGE_BYTES);
        }
        message.writeRaw(bytes, offset + 1, length - 1);
        boolean last = bytes[offset] == LAST_FRAGMENT_TAG;
        incompleteMessage = last ? null : message;
        return last ? message.toByteArray() : null;
    }
}
