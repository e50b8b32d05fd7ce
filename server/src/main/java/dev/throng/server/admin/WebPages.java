package dev.throng.server.admin;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** The viewer and the console, from the server's jar. */
final class WebPages {
    private static final String RESOURCE_ROOT = "/dev/throng/server/web";
    /** No segment starts with a dot, so a path cannot leave the root. */
    private static final Pattern FILE_PATH = Pattern.compile("(/[\\w-][\\w.-]{0,100}){1,4}");

    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "svg", "image/svg+xml",
            "png", "image/png");

    private final Map<String, Response> cache = new ConcurrentHashMap<>();

    Response read(String requestPath) throws IOException {
        String path = requestPath.equals("/") ? "/index.html" : requestPath;
        Response cached = cache.get(path);
        if (cached != null) {
            return cached;
        }
        String contentType = CONTENT_TYPES.get(path.substring(path.lastIndexOf('.') + 1));
        if (contentType != null && FILE_PATH.matcher(path).matches()) {
            try (InputStream input = WebPages.class.getResourceAsStream(RESOURCE_ROOT + path)) {
                if (input != null) {
                    var response = new Response(contentType, input.readAllBytes());
                    cache.put(path, response);
                    return response;
                }
            }
        }
        boolean packaged = WebPages.class.getResource(RESOURCE_ROOT + "/index.html") != null;
        throw new ApiException(
                ApiException.NOT_FOUND,
                packaged ? "no such page" : "this build has no web pages; rebuild it with npm installed");
    }
}
