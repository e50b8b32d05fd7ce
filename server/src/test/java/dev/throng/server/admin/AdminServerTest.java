package dev.throng.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.token.JwtTokens;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.InstantSource;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends the bytes of load balancers and other clients that are not browsers. */
class AdminServerTest {
    private static final String POST_HEAD = "POST /api/echo HTTP/1.1\r\nauthorization: bearer secret\r\n";

    @AutoClose
    private final AdminServer server = AdminServer.start(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            "secret",
            new JwtTokens(new byte[32], InstantSource.system()),
            Map.of(
                    "GET /health",
                    _ -> Response.ofJson("healthy"),
                    "GET /ready",
                    _ -> {
                        throw new ApiException(ApiException.UNAVAILABLE, "draining");
                    },
                    "GET /api/status",
                    _ -> Response.ofJson("status"),
                    "POST /api/echo",
                    body -> new Response("text/plain", body)));

    @ParameterizedTest
    @ValueSource(strings = {"GET", "HEAD", "OPTIONS"})
    void answersProbeWithStatusOfItsRoute(String method) throws IOException {
        for (String version : new String[] {"HTTP/1.0", "HTTP/1.1\r\nHost: a\r\nConnection: close"}) {
            assertThat(sendBytes("%s /health?probe=1 %s\r\n\r\n".formatted(method, version)))
                    .startsWith("HTTP/1.1 200")
                    .endsWith(method.equals("HEAD") ? "\r\n\r\n" : "\"healthy\"");
            assertThat(sendBytes("%s /ready %s\r\n\r\n".formatted(method, version)))
                    .startsWith("HTTP/1.1 503");
            assertThat(sendBytes("%s /api/status %s\r\n\r\n".formatted(method, version)))
                    .startsWith("HTTP/1.1 401");
        }
    }

    @Test
    void acceptsLargeCookiesAndRefusesLargerHead() throws IOException {
        String request = "GET /health HTTP/1.0\r\nCookie: a=%s\r\n\r\n";
        assertThat(sendBytes(request.formatted("x".repeat(60_000)))).startsWith("HTTP/1.1 200");
        assertThat(sendBytes(
                        "GET /%s HTTP/1.0\r\n\r\n".formatted("x".repeat(4200)).substring(0, 4200)))
                .startsWith("HTTP/1.1 400");
    }

    @Test
    void answersPipelinedRequestsInOrder() throws IOException {
        assertThat(sendBytes(POST_HEAD + "Content-Length: 5000\r\n\r\n" + "x".repeat(5000)
                        + POST_HEAD + "Transfer-Encoding: chunked\r\n\r\n2\r\nab\r\n1\r\nc\r\n0\r\n\r\n"
                        + POST_HEAD + "Expect: 100-continue\r\nContent-Length: 3\r\n\r\ndef"
                        + "HEAD /health HTTP/1.1\r\n\r\n"
                        + "GET /ready HTTP/1.1\r\n\r\n"))
                .containsSubsequence(
                        "HTTP/1.1 413", "\r\nabc", "HTTP/1.1 100", "\r\ndef", "\r\n\r\nHTTP/1.1 503", "draining");
    }

    @ParameterizedTest
    @ValueSource(strings = {"not HTTP\r\n\r\n", "GET /%zz HTTP/1.0\r\n\r\n"})
    void refusesMalformedRequest(String request) throws IOException {
        assertThat(sendBytes(request)).startsWith("HTTP/1.1 400");
    }

    /** Shuts the output down, as {@code nc} does, and reads until the server closes the connection. */
    private String sendBytes(String request) throws IOException {
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
            socket.setSoTimeout(30_000);
            socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII);
        }
    }
}
