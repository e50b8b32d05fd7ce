package dev.throng.server.net;

import io.netty.handler.codec.http.HttpDecoderConfig;

/** The limits on an HTTP request's head, on the client port and the admin port. */
public final class HttpLimits {
    /** A browser sends all cookies of the studio's domain, although no server reads them. Netty's default is 8 KiB. */
    public static final int MAX_HEADER_BYTES = 64 * 1024;

    private HttpLimits() {}

    public static HttpDecoderConfig createDecoderConfig() {
        return new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_BYTES);
    }
}
