package dev.throng.server.net;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.security.Security;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The resolver of a server's JVM, which ZooKeeper and the JDK's HTTP client use too. A lookup waits only briefly for the system's
 * resolver, and then takes the name's last addresses while the query goes on. Addresses are never looked up in reverse.
 */
public final class NameCache implements InetAddressResolver {
    private static final Duration MAX_WAIT = Duration.ofMillis(250);
    private static final Duration MIN_QUERY_INTERVAL = Duration.ofSeconds(1);
    private static final ScopedValue<Boolean> WAIT_UNLIMITED = ScopedValue.newInstance();
    private static volatile boolean enabled;

    /** Leaves the system's resolver in place unless {@link #enable} was called. */
    public static final class Provider extends InetAddressResolverProvider {
        @Override
        public InetAddressResolver get(Configuration configuration) {
            InetAddressResolver system = configuration.builtinResolver();
            return enabled ? new NameCache(system, MAX_WAIT, MIN_QUERY_INTERVAL) : system;
        }

        @Override
        public String name() {
            return "throng";
        }
    }

    /** One query. It has the previous query's addresses until it succeeds. */
    private static final class Query {
        final long startNs = System.nanoTime();
        final CountDownLatch completion = new CountDownLatch(1);
        volatile List<InetAddress> addresses;
        volatile String failure;

        Query(String host, List<InetAddress> previousAddresses) {
            addresses = previousAddresses;
            failure = host + ": the name server has not answered";
        }
    }

    private final InetAddressResolver system;
    private final Duration maxWait;
    private final Duration minQueryInterval;

    /** The names are those of the configuration and of other servers, so they are few. */
    private final Map<String, Query> queriesByHost = new ConcurrentHashMap<>();

    NameCache(InetAddressResolver system, Duration maxWait, Duration minQueryInterval) {
        this.system = system;
        this.maxWait = maxWait;
        this.minQueryInterval = minQueryInterval;
    }

    /** Call it before the process's first lookup. It turns the JDK's own cache off, which would keep a moved name for 30 s. */
    public static void enable() {
        Security.setProperty("networkaddress.cache.ttl", "0");
        Security.setProperty("networkaddress.cache.negative.ttl", "0");
        enabled = true;
    }

    /** Resolves a name without which the server cannot start, however slow the name server is. */
    public static InetAddress waitForAddress(String host) throws UnknownHostException {
        return ScopedValue.where(WAIT_UNLIMITED, true).call(() -> InetAddress.getByName(host));
    }

    @Override
    public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) throws UnknownHostException {
        Query query = queriesByHost.compute(
                host,
                (_, last) -> last != null && !isOutdated(last)
                        ? last
                        : startQuery(host, policy, last == null ? List.of() : last.addresses));
        long waitNs = WAIT_UNLIMITED.isBound() && query.addresses.isEmpty()
                ? Long.MAX_VALUE
                : query.startNs + maxWait.toNanos() - System.nanoTime();
        try {
            var _ = query.completion.await(waitNs, TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        List<InetAddress> addresses = query.addresses;
        if (addresses.isEmpty()) {
            throw new UnknownHostException(query.failure);
        }
        return addresses.stream();
    }

    /** The JDK then uses the address's text as its name. */
    @Override
    public String lookupByAddress(byte[] address) throws UnknownHostException {
        throw new UnknownHostException("a server makes no reverse lookup");
    }

    private boolean isOutdated(Query query) {
        return query.completion.getCount() == 0 && System.nanoTime() - query.startNs >= minQueryInterval.toNanos();
    }

    /** The query blocks in native code, so it would occupy the carrier of a virtual thread. */
    private Query startQuery(String host, LookupPolicy policy, List<InetAddress> previousAddresses) {
        var query = new Query(host, previousAddresses);
        Thread.ofPlatform().daemon().name("resolver").start(() -> {
            try {
                query.addresses = system.lookupByName(host, policy).toList();
            } catch (UnknownHostException e) {
                query.failure = String.valueOf(e.getMessage());
            } finally {
                query.completion.countDown();
            }
        });
        return query;
    }
}
