package dev.throng.server.admin;

import dev.throng.server.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** A response body. Its compressed form is computed once, so a cached response is cheap to send again. */
public final class Response {
    private final String contentType;
    private final byte[] body;
    private byte @Nullable [] compressedBody;

    Response(String contentType, byte[] body) {
        this.contentType = contentType;
        this.body = body;
    }

    static Response ofJson(Object value) throws IOException {
        return new Response("application/json", Json.MAPPER.writeValueAsBytes(value));
    }

    String getContentType() {
        return contentType;
    }

    byte[] getBody() {
        return body;
    }

    synchronized byte[] getCompressedBody() throws IOException {
        if (compressedBody == null) {
            var bytes = new ByteArrayOutputStream();
            try (var gzip = new GZIPOutputStream(bytes)) {
                gzip.write(body);
            }
            compressedBody = bytes.toByteArray();
        }
        return compressedBody;
    }
}
