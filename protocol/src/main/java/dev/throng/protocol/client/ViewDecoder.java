package dev.throng.protocol.client;

import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Applies a gateway's view frames to the client's copy of the world. One instance serves a session on one thread. */
public final class ViewDecoder {
    /** The longest result of {@link #exportCursor}. */
    public static final int MAX_CURSOR_BYTES = 32 << 10;

    public ViewDecoder(long ownAvatarId, ViewListener listener) {}

    /** Applies one WebSocket message, including its leading byte 0. Throws {@link MalformedMessageException}. */
    public void decodeFrame(byte[] bytes, int offset, int length, long nowNs) {
        throw new UnsupportedOperationException();
    }

    /** Marks the first tier stale if no frame arrived recently. Call it at least every 50 ms. */
    public void checkStaleness(long nowNs) {}

    /** Returns the resume cursor, empty before the first frame. Decode only the resumed view's frames afterwards. */
    public byte[] exportCursor() {
        throw new UnsupportedOperationException();
    }

    /** Drops every entity and calls {@link ViewListener#onViewReset}. */
    public void reset() {}

    public @Nullable EntityView findEntity(long entityId) {
        throw new UnsupportedOperationException();
    }

    public Collection<? extends EntityView> getEntities() {
        throw new UnsupportedOperationException();
    }
}
