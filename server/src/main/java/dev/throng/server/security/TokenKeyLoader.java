package dev.throng.server.security;

import dev.throng.gateway.token.TokenKeys;
import dev.throng.server.UsageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.text.ParseException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a server's token keys current: those of its credentials directory, and those at a JWKS URL. A source that fails keeps its
 * last keys.
 */
public final class TokenKeyLoader implements TokenKeys.Source, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TokenKeyLoader.class);
    private static final int MAX_RESPONSE_BYTES = 256 * 1024;

    /** It is below the default of {@code --hello-timeout-ms}, since a login may wait for it. */
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(3);

    /** @param minFetch bounds the requests that tokens with unknown keys cause, since anybody can send one */
    record Intervals(Duration fileRead, Duration fetch, Duration minFetch) {
        static final Intervals DEFAULT =
                new Intervals(Duration.ofSeconds(2), Duration.ofSeconds(60), Duration.ofSeconds(5));
    }

    private final Credentials credentials;
    private final @Nullable URI jwksUrl;
    private final Intervals intervals;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("token-keys").factory());
    private volatile TokenKeys keys;

    // The loader's thread alone uses these.
    private byte[] secret;
    private List<TokenKeys.Key> fileKeys;
    private List<TokenKeys.Key> publishedKeys = List.of();
    private @Nullable HttpClient http;
    private String fileFailure = "";
    private String fetchFailure = "";

    // Guarded by this.
    private CompletableFuture<Void> lastFetch = CompletableFuture.completedFuture(null);
    private long lastFetchNs;

    /** Throws {@link UsageException} if a file is invalid. It does not wait for {@code jwksUrl}, so that a cluster starts without it. */
    public TokenKeyLoader(Credentials credentials, @Nullable URI jwksUrl) {
        this(credentials, jwksUrl, Intervals.DEFAULT);
    }

    TokenKeyLoader(Credentials credentials, @Nullable URI jwksUrl, Intervals intervals) {
        this.credentials = credentials;
        this.jwksUrl = jwksUrl;
        this.intervals = intervals;
        secret = credentials.readTokenKey();
        fileKeys = credentials.readFurtherTokenKeys();
        keys = new TokenKeys(secret, fileKeys);
        lastFetchNs = System.nanoTime() - intervals.minFetch.toNanos();
        long readIntervalNs = intervals.fileRead.toNanos();
        var _ = thread.scheduleWithFixedDelay(this::readFiles, readIntervalNs, readIntervalNs, TimeUnit.NANOSECONDS);
        var _ = thread.scheduleWithFixedDelay(
                () -> {
                    var _ = requestRefresh();
                },
                intervals.fetch.toNanos(),
                intervals.fetch.toNanos(),
                TimeUnit.NANOSECONDS);
        var _ = requestRefresh();
    }

    @Override
    public TokenKeys getKeys() {
        return keys;
    }

    @Override
    public synchronized CompletableFuture<Void> requestRefresh() {
        URI url = jwksUrl;
        if (url != null
                && !thread.isShutdown()
                && lastFetch.isDone()
                && System.nanoTime() - lastFetchNs >= intervals.minFetch.toNanos()) {
            lastFetchNs = System.nanoTime();
            lastFetch = CompletableFuture.runAsync(() -> fetchKeys(url), thread).exceptionally(_ -> null);
        }
        return lastFetch;
    }

    @Override
    public synchronized void close() {
        thread.shutdownNow();
    }

    private void readFiles() {
        try {
            byte[] newSecret = credentials.readTokenKey();
            fileKeys = credentials.readFurtherTokenKeys();
            secret = newSecret;
            publishKeys();
            fileFailure = "";
        } catch (UsageException | UncheckedIOException e) {
            fileFailure = logFailure(fileFailure, String.valueOf(e.getMessage()));
        }
    }

    private void fetchKeys(URI url) {
        if (http == null) {
            http = HttpClient.newBuilder()
                    .followRedirects(HttpClient.Redirect.NORMAL)
                    .build();
        }
        CompletableFuture<HttpResponse<String>> pending = http.sendAsync(
                HttpRequest.newBuilder(url).build(),
                HttpResponse.BodyHandlers.limiting(HttpResponse.BodyHandlers.ofString(), MAX_RESPONSE_BYTES));
        try {
            HttpResponse<String> response = pending.get(FETCH_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
            if (response.statusCode() != 200) {
                throw new IOException("status=" + response.statusCode());
            }
            publishedKeys = TokenKeys.parsePublicSet(response.body());
            publishKeys();
            fetchFailure = "";
        } catch (IOException | ParseException | ExecutionException | TimeoutException e) {
            fetchFailure = logFailure(fetchFailure, "--token-jwks-url=%s failed: %s".formatted(url, e));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            pending.cancel(true);
        }
    }

    private void publishKeys() {
        keys = new TokenKeys(
                secret, Stream.concat(fileKeys.stream(), publishedKeys.stream()).toList());
    }

    private static String logFailure(String previousFailure, String failure) {
        if (!failure.equals(previousFailure)) {
            LOG.warn("{}. The last token keys stay in use", failure);
        }
        return failure;
    }
}
