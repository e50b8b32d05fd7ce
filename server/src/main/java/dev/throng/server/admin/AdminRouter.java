package dev.throng.server.admin;

import dev.throng.gateway.TokenVerifier;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Authenticates an admin request and finds its route, before its body is read. */
final class AdminRouter {
    /** The web pages are public too, and hold no data. */
    private static final Set<String> PUBLIC_ROUTES =
            Set.of("GET /health", "GET /health/cluster", "GET /health/redundancy", "GET /ready");

    /** Load balancers check health with these too. HAProxy's default is OPTIONS. */
    private static final Set<HttpMethod> METHODS_LIKE_GET = Set.of(HttpMethod.GET, HttpMethod.HEAD, HttpMethod.OPTIONS);

    private static final Pattern ID_SEGMENT = Pattern.compile("(?<=/)[0-9]{1,18}(?=/|$)");
    private static final String BEARER_PREFIX = "Bearer ";

    private record BoundRoute(AdminServer.IdRoute route, long id) implements AdminServer.Route {
        @Override
        public Response answer(byte[] requestBody) throws IOException {
            return route.answer(id, requestBody);
        }

        @Override
        public int getMaxRequestBytes() {
            return route.getMaxRequestBytes();
        }
    }

    private final byte[] adminToken;
    private final TokenVerifier loginTokens;
    private final Map<String, AdminServer.Route> routes;
    private final WebPages pages = new WebPages();

    AdminRouter(String adminToken, TokenVerifier loginTokens, Map<String, AdminServer.Route> routes) {
        this.adminToken = adminToken.getBytes(StandardCharsets.UTF_8);
        this.loginTokens = loginTokens;
        this.routes = routes;
    }

    /** Throws {@link ApiException} if the request is refused, or {@link IllegalArgumentException} if its URI is invalid. */
    AdminServer.Route findRoute(HttpRequest request) {
        String path = Objects.requireNonNullElse(URI.create(request.uri()).getRawPath(), "");
        boolean reading = METHODS_LIKE_GET.contains(request.method());
        Matcher idSegment = ID_SEGMENT.matcher(path);
        boolean hasId = idSegment.find();
        String routeName = (reading ? HttpMethod.GET : request.method()) + " "
                + (hasId ? path.substring(0, idSegment.start()) + "ID" + path.substring(idSegment.end()) : path);
        AdminServer.Route route = routes.get(routeName);
        if (route == null && reading && !path.startsWith("/api/")) {
            return _ -> pages.read(path);
        }
        if (route instanceof AdminServer.RulesTokenRoute rulesRoute) {
            requireRulesToken(request, rulesRoute);
        } else if (!PUBLIC_ROUTES.contains(routeName)) {
            requireToken(request, routeName.equals(AdminServer.MAP_ROUTE));
        }
        if (route == null) {
            throw new ApiException(ApiException.NOT_FOUND, "unknown route: " + routeName);
        }
        return hasId && route instanceof AdminServer.IdRoute idRoute
                ? new BoundRoute(idRoute, Long.parseLong(idSegment.group()))
                : route;
    }

    private static String readToken(HttpRequest request) {
        String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
        return header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
                ? header.substring(BEARER_PREFIX.length())
                : "";
    }

    private static void requireRulesToken(HttpRequest request, AdminServer.RulesTokenRoute route) {
        if (!MessageDigest.isEqual(
                route.readRulesToken().getBytes(StandardCharsets.UTF_8),
                readToken(request).getBytes(StandardCharsets.UTF_8))) {
            throw new ApiException(
                    ApiException.UNAUTHORIZED, "the header 'Authorization: Bearer RULES_TOKEN' is missing or wrong");
        }
    }

    private void requireToken(HttpRequest request, boolean loginTokenAccepted) {
        String token = readToken(request);
        if (!MessageDigest.isEqual(adminToken, token.getBytes(StandardCharsets.UTF_8))
                && !(loginTokenAccepted && isLoginToken(token))) {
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
}
