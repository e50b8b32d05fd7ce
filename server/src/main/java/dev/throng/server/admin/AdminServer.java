package dev.throng.server.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.throng.gateway.TokenVerifier;
import dev.throng.server.AddressUnavailableException;
import java.io.CharConversionException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP side of the admin port: authentication, limits, routing and error responses. */
public final class AdminServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AdminServer.class);
    private static final int MAX_REQUEST_BYTES = 4096;
    private static final int MIN_COMPRESSED_BYTES = 1024;
    private static final String CONTENT_SECURITY_POLICY =
            "default-src 'self'; img-src 'self' data:; connect-src 'self' ws: wss:; worker-src blob:; frame-ancestors 'none'";
    /** The web pages are public too, and hold no data. */
    private static final Set<String> PUBLIC_ROUTES = Set.of("GET /health", "GET /health/cluster", "GET /ready");

    /** The one route that a player's login token opens. Every other route that is not public needs the admin token. */
    static final String MAP_ROUTE = "GET /api/map";

    private static final Pattern ID_SEGMENT = Pattern.compile("(?<=/)[0-9]{1,18}(?=/|$)");

    private static final String BEARER_PREFIX = "Bearer ";

    /** Answers one method and path. */
    public interface Route {
        Response answer(byte[] requestBody) throws IOException;

        default int getMaxRequestBytes() {
            return MAX_REQUEST_BYTES;
        }
    }

    /** Answers a path whose segment {@code ID} stands for a number. */
    public interface IdRoute extends Route {
        Response answer(long id, byte[] requestBody) throws IOException;

        @Override
        default Response answer(byte[] requestBody) {
            throw new ApiException(ApiException.BAD_REQUEST, "replace ID in the path by a number");
        }
    }

    private final HttpServer server;
    private final byte[] adminToken;
    private final TokenVerifier loginTokens;
    private final Map<String, Route> routes;
    private final WebPages pages = new WebPages();

    private AdminServer(HttpServer server, String adminToken, TokenVerifier loginTokens, Map<String, Route> routes) {
        this.server = server;
        this.adminToken = adminToken.getBytes(StandardCharsets.UTF_8);
        this.loginTokens = loginTokens;
        this.routes = routes;
    }

    /** Starts serving. A key of {@code routes} is a method and a path, such as {@code GET /health}. */
    public static AdminServer start(
            InetSocketAddress address,
            @Nullable SSLContext tls,
            String adminToken,
            TokenVerifier loginTokens,
            Map<String, Route> routes) {
        // The JDK's server takes its limits only from system properties.
        System.setProperty("jdk.httpserver.maxConnections", "512");
        System.setProperty("sun.net.httpserver.maxReqTime", "10");
        System.setProperty("sun.net.httpserver.maxRspTime", "60");
        System.setProperty("sun.net.httpserver.nodelay", "true");
        HttpServer server;
        try {
            if (tls == null) {
                server = HttpServer.create(address, 0);
            } else {
                HttpsServer secure = HttpsServer.create(address, 0);
                secure.setHttpsConfigurator(new HttpsConfigurator(tls));
                server = secure;
            }
        } catch (IOException e) {
            throw new AddressUnavailableException(
                    "--admin-port: cannot bind %s: %s".formatted(address, e.getMessage()));
        }
        var admin = new AdminServer(server, adminToken, loginTokens, routes);
        server.createContext("/", admin::handle);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
        return admin;
    }

    int getPort() {
        return server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            try {
                send(exchange, 200, answer(exchange));
            } catch (ApiException e) {
                sendError(exchange, e.getStatus(), e.getMessage());
            } catch (JsonProcessingException e) {
                sendError(exchange, ApiException.BAD_REQUEST, e.getOriginalMessage());
            } catch (IllegalArgumentException | CharConversionException e) {
                sendError(exchange, ApiException.BAD_REQUEST, e.getMessage());
            } catch (RuntimeException e) {
                LOG.error("Admin request failed", e);
                sendError(exchange, 500, "internal error; see the node's log");
            }
        }
    }

    private Response answer(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getRawPath();
        Matcher idSegment = ID_SEGMENT.matcher(path);
        boolean hasId = idSegment.find();
        String routeName = exchange.getRequestMethod() + " "
                + (hasId ? path.substring(0, idSegment.start()) + "ID" + path.substring(idSegment.end()) : path);
        Route route = routes.get(routeName);
        if (route == null && exchange.getRequestMethod().equals("GET") && !path.startsWith("/api/")) {
            return pages.read(path);
        }
        if (!PUBLIC_ROUTES.contains(routeName)) {
            requireToken(exchange, routeName.equals(MAP_ROUTE));
        }
        if (route == null) {
            throw new ApiException(ApiException.NOT_FOUND, "unknown route: " + routeName);
        }
        byte[] body = exchange.getRequestBody().readNBytes(route.getMaxRequestBytes() + 1);
        if (body.length > route.getMaxRequestBytes()) {
            throw new ApiException(
                    ApiException.TOO_LARGE, "request body exceeds maxBytes=" + route.getMaxRequestBytes());
        }
        return hasId && route instanceof IdRoute idRoute
                ? idRoute.answer(Long.parseLong(idSegment.group()), body)
                : route.answer(body);
    }

    private void requireToken(HttpExchange exchange, boolean loginTokenAccepted) {
        String header = Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "");
        String token = header.startsWith(BEARER_PREFIX) ? header.substring(BEARER_PREFIX.length()) : "";
        if (!MessageDigest.isEqual(adminToken, token.getBytes(StandardCharsets.UTF_8))
                && !(loginTokenAccepted && isLoginToken(token))) {
            exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
            throw new ApiException(
                    ApiException.UNAUTHORIZED,
                    "the header 'Authorization: Bearer %s' is missing or wrong"
                            .formatted(loginTokenAccepted ? "LOGIN_TOKEN" : "ADMIN_TOKEN"));
        }
    }

    private boolean isLoginToken(String token) {
        try {
            var _ = loginTokens.verifyToken(token);
            return true;
        } catch (TokenVerifier.InvalidTokenException _) {
            return false;
        }
    }

    private static void sendError(HttpExchange exchange, int status, @Nullable String message) throws IOException {
        if (status == ApiException.UNAVAILABLE) {
            // Callers that wait to retry would otherwise fill the connection limit with idle connections.
            exchange.getResponseHeaders().set("Connection", "close");
        }
        send(exchange, status, Response.ofJson(Map.of("error", String.valueOf(message))));
    }

    private static void send(HttpExchange exchange, int status, Response response) throws IOException {
        Headers headers = exchange.getResponseHeaders();
        headers.set("Content-Type", response.getContentType());
        headers.set("Content-Security-Policy", CONTENT_SECURITY_POLICY);
        headers.set("X-Content-Type-Options", "nosniff");
        headers.set("Cache-Control", "no-store");
        byte[] body = response.getBody();
        String acceptedEncodings = exchange.getRequestHeaders().getFirst("Accept-Encoding");
        if (body.length >= MIN_COMPRESSED_BYTES && acceptedEncodings != null && acceptedEncodings.contains("gzip")) {
            headers.set("Content-Encoding", "gzip");
            body = response.getCompressedBody();
        }
        if (exchange.getRequestMethod().equals("HEAD")) {
            exchange.sendResponseHeaders(status, -1);
            return;
        }
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
    }
}
