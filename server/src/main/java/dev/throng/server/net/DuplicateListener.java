package dev.throng.server.net;

/** A process's part in detecting another with its node identifier. Network threads call it, so it must not block. */
public interface DuplicateListener {
    /** For a tool that joins the peer network and never yields its identifier. */
    DuplicateListener NONE = new DuplicateListener() {
        @Override
        public long getConnectedSinceMs() {
            return Long.MAX_VALUE;
        }

        @Override
        public void onDuplicate(long bootNonce, String adminAddress, long connectedSinceMs) {}
    };

    /** Returns the wall clock time since which this process has been in contact with its peers, or {@link Long#MAX_VALUE}. */
    long getConnectedSinceMs();

    /** A peer hears both this process and the one with {@code bootNonce}. */
    void onDuplicate(long bootNonce, String adminAddress, long connectedSinceMs);
}
