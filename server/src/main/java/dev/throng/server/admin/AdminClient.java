package dev.throng.server.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.throng.server.Json;
import dev.throng.server.UsageException;
import dev.throng.server.security.Credentials;
import dev.throng.world.admin.ObjectCommand;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;
import javax.net.ssl.SSLContext;

/** Calls the admin API of local or remote nodes. An address is a base URL. It is thread-safe. */
public final class AdminClient implements AutoCloseable {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
    /** The collector itself may wait for a server that does not answer. */
    private static final Duration MAP_TIMEOUT = STATUS_TIMEOUT.plusSeconds(1);

    private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration DEPLOYMENT_TIMEOUT = Duration.ofSeconds(60);
    private static final int MAX_CONCURRENT_REQUESTS = 64;

    /** A response with another status than 200. */
    public static final class StatusException extends IOException {
        private static final long serialVersionUID = 1;

        private final int status;

        StatusException(HttpResponse<byte[]> response) {
            super("%s returned status=%d: %s"
                    .formatted(
                            response.uri(),
                            response.statusCode(),
                            new String(response.body(), StandardCharsets.UTF_8)));
            status = response.statusCode();
        }

        public int getStatus() {
            return status;
        }
    }

    private final HttpClient http;
    private final Credentials credentials;
    private final String authorization;

    /** Creates a client from {@code ca.pem} and {@code admin.token}; only {@link #deployRules} needs another file. */
    public AdminClient(Credentials credentials) {
        this(credentials, credentials.createTrustingContext());
    }

    /** Creates the client with which a server calls others, at addresses that {@code node.pem} need not name. */
    static AdminClient createForServer(Credentials credentials) {
        return new AdminClient(credentials, credentials.createAnyHostContext());
    }

    private AdminClient(Credentials credentials, SSLContext tls) {
        this.credentials = credentials;
        authorization = "Bearer " + credentials.readAdminToken();
        http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .sslContext(tls)
                .connectTimeout(STATUS_TIMEOUT)
                .build();
    }

    public NodeStatus fetchStatus(String address) throws IOException {
        return Json.MAPPER.readValue(
                send(createRequest(address, "/api/status").timeout(STATUS_TIMEOUT)), NodeStatus.class);
    }

    public AdminMessages.ClusterStatus fetchClusterStatus(String address) throws IOException {
        return Json.MAPPER.readValue(send(createRequest(address, "/api/cluster")), AdminMessages.ClusterStatus.class);
    }

    /** Fetches concurrently, and returns the status of each node that answers within 2 s, in the given order. */
    public List<NodeStatus> fetchStatuses(List<String> addresses) {
        return findStatuses(addresses).stream().flatMap(Optional::stream).toList();
    }

    /** As {@link #fetchStatuses}, with one element for each address. */
    List<Optional<NodeStatus>> findStatuses(List<String> addresses) {
        return addresses.stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_REQUESTS, this::findStatus))
                .toList();
    }

    /** Starts or cancels a drain, and returns at once; {@link NodeStatus#drained()} reports its end. */
    public void setDraining(String address, boolean draining) throws IOException {
        post(address, draining ? "/api/drain" : "/api/undrain", Map.of());
    }

    /** Starts or cancels a decommission, and returns at once; {@link NodeStatus#removable()} reports its end. */
    public void setDecommissioning(String address, boolean decommissioning) throws IOException {
        post(address, decommissioning ? "/api/decommission" : "/api/recommission", Map.of());
    }

    /** Grants an item. Repeating the call, after a failure too, never creates a second one. */
    public void grantItem(String address, long avatarId, long itemId) throws IOException {
        grantItem(address, new AdminMessages.ItemGrant(avatarId, itemId, null));
    }

    public void grantItem(String address, AdminMessages.ItemGrant grant) throws IOException {
        post(address, "/api/items", grant);
    }

    public JsonNode fetchAdmissionStatus(String address) throws IOException {
        return Json.MAPPER.readTree(send(createRequest(address, "/api/admission")));
    }

    public JsonNode fetchSettings(String address) throws IOException {
        return Json.MAPPER.readTree(send(createRequest(address, SettingsRoutes.PATH)));
    }

    /** Sends {@code patch}, a JSON document, and returns the new settings. Invalid settings throw {@link UsageException}. */
    public JsonNode changeSettings(String address, byte[] patch) throws IOException {
        return sendChange(address, "PATCH", SettingsRoutes.PATH, patch);
    }

    /** Returns a page of the feed. An invalid request throws {@link UsageException}. */
    public JsonNode readFeed(String address, Map<String, Object> request) throws IOException {
        return sendChange(address, "POST", FeedRoutes.PATH, Json.MAPPER.writeValueAsBytes(request));
    }

    public JsonNode fetchObject(String address, long objectId) throws IOException {
        return Json.MAPPER.readTree(send(createRequest(address, ObjectRoutes.PATH_PREFIX + objectId)));
    }

    /** Returns the shared object. Repeating the call has no further effect. */
    public JsonNode createObject(String address, long objectId, ObjectCommand.Definition definition)
            throws IOException {
        return sendChange(
                address, "PUT", ObjectRoutes.PATH_PREFIX + objectId, Json.MAPPER.writeValueAsBytes(definition));
    }

    public void removeObject(String address, long objectId, ObjectCommand.Remove removal) throws IOException {
        post(address, ObjectRoutes.PATH_PREFIX + objectId + "/remove", removal);
    }

    public JsonNode fetchCues(String address) throws IOException {
        return Json.MAPPER.readTree(send(createRequest(address, CueRoutes.PATH)));
    }

    /** Returns the cue. An invalid request throws {@link UsageException}. */
    public JsonNode addCue(String address, Map<String, Object> request) throws IOException {
        return sendChange(address, "POST", CueRoutes.PATH, Json.MAPPER.writeValueAsBytes(request));
    }

    public JsonNode cancelCue(String address, long cueId) throws IOException {
        return sendChange(address, "POST", CueRoutes.PATH + "/" + cueId + "/cancel", new byte[0]);
    }

    public JsonNode fetchRules(String address) throws IOException {
        return Json.MAPPER.readTree(send(createRequest(address, RulesRoutes.PATH)));
    }

    /** Makes {@code jar} the cluster's rules. One that cannot load throws {@link UsageException}. */
    public JsonNode deployRules(String address, byte[] jar) throws IOException {
        return sendChange(createJarRequest(address, RulesRoutes.PATH, jar).timeout(DEPLOYMENT_TIMEOUT));
    }

    JsonNode stageRules(String address, byte[] jar) throws IOException {
        return sendChange(createJarRequest(address, RulesRoutes.STAGE_PATH, jar));
    }

    private HttpRequest.Builder createJarRequest(String address, String path, byte[] jar) {
        return createRequest(address, path)
                .setHeader("Authorization", "Bearer " + credentials.readRulesToken())
                .PUT(HttpRequest.BodyPublishers.ofByteArray(jar));
    }

    public JsonNode listAvatars(String address, Map<String, Object> query) throws IOException {
        return sendChange(address, "POST", ListingRoutes.AVATARS_PATH, Json.MAPPER.writeValueAsBytes(query));
    }

    public JsonNode listObjects(String address, Map<String, Object> query) throws IOException {
        return sendChange(address, "POST", ListingRoutes.OBJECTS_PATH, Json.MAPPER.writeValueAsBytes(query));
    }

    public JsonNode fetchAvatar(String address, long avatarId) throws IOException {
        return Json.MAPPER.readTree(send(createRequest(address, AvatarRoutes.PATH_PREFIX + avatarId)));
    }

    /** Returns the avatar after {@code command}. An invalid command throws {@link UsageException}. */
    public JsonNode sendCommand(String address, long avatarId, Map<String, Object> command) throws IOException {
        return sendChange(
                address,
                "POST",
                AvatarRoutes.PATH_PREFIX + avatarId + "/commands",
                Json.MAPPER.writeValueAsBytes(command));
    }

    JsonNode sendChange(String address, String method, String path, byte[] body) throws IOException {
        return sendChange(createRequest(address, path).method(method, HttpRequest.BodyPublishers.ofByteArray(body)));
    }

    private JsonNode sendChange(HttpRequest.Builder request) throws IOException {
        HttpResponse<byte[]> response = exchange(request.build());
        if (response.statusCode() == ApiException.BAD_REQUEST) {
            throw new UsageException(
                    Json.MAPPER.readTree(response.body()).path("error").asText());
        }
        return Json.MAPPER.readTree(requireSuccess(response));
    }

    /** Needs a node with {@code --fault-injection}. */
    public void setPartition(String address, AdminMessages.Partition partition) throws IOException {
        post(address, "/api/faults/partition", partition);
    }

    /** Needs a node with {@code --fault-injection}. */
    public void setLinkFaults(String address, AdminMessages.LinkFaults faults) throws IOException {
        post(address, "/api/faults/links", faults);
    }

    /** Needs a node with {@code --fault-injection}. */
    public void setClockSkew(String address, AdminMessages.ClockSkew skew) throws IOException {
        post(address, "/api/faults/clock", skew);
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    ProcessIdentity fetchIdentity(String address) throws IOException {
        return Json.MAPPER.readValue(
                send(createRequest(address, "/api/peer/identity").timeout(STATUS_TIMEOUT)), ProcessIdentity.class);
    }

    AdminMessages.WorldMap fetchMap(String address) throws IOException {
        return Json.MAPPER.readValue(
                send(createRequest(address, "/api/peer/map").timeout(MAP_TIMEOUT)), AdminMessages.WorldMap.class);
    }

    byte[] fetchRulesJar(String address, long rulesId) throws IOException {
        return post(address, RulesExchange.PATH, rulesId);
    }

    void fenceProcess(String address, ProcessIdentity survivor) throws IOException {
        post(address, "/api/peer/fence", survivor);
    }

    private Optional<NodeStatus> findStatus(String address) {
        try {
            return Optional.of(fetchStatus(address));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    byte[] post(String address, String path, Object body) throws IOException {
        return send(createRequest(address, path)
                .POST(HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(body))));
    }

    private HttpRequest.Builder createRequest(String address, String path) {
        try {
            return HttpRequest.newBuilder(URI.create(address).resolve(path))
                    .timeout(COMMAND_TIMEOUT)
                    .header("Authorization", authorization);
        } catch (IllegalArgumentException e) {
            throw new UsageException("admin address=%s must be an http:// or https:// URL".formatted(address));
        }
    }

    private byte[] send(HttpRequest.Builder builder) throws IOException {
        return requireSuccess(exchange(builder.build()));
    }

    private HttpResponse<byte[]> exchange(HttpRequest request) throws IOException {
        try {
            return http.send(request, HttpResponse.BodyHandlers.ofByteArray());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("request to %s was interrupted".formatted(request.uri()), e);
        } catch (ConnectException e) {
            // The HTTP client gives this exception no message.
            throw new IOException(
                    "cannot connect to %s: check the address, and that the server is running".formatted(request.uri()),
                    e);
        } catch (IOException e) {
            throw new IOException("request to %s failed: %s".formatted(request.uri(), e), e);
        }
    }

    private static byte[] requireSuccess(HttpResponse<byte[]> response) throws IOException {
        if (response.statusCode() != 200) {
            throw new StatusException(response);
        }
        return response.body();
    }
}
