package dev.throng.client.netty;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Resolves names off the event loops, where a silent name server would stall every session while one opens a connection. */
final class BackgroundResolver extends AddressResolverGroup<InetSocketAddress> {
    static final BackgroundResolver SYSTEM = new BackgroundResolver(InetAddress::getAllByName);

    private static final Executor THREADS =
            Executors.newCachedThreadPool(new DefaultThreadFactory("throng-resolver", true));

    /** Looks up a name, as {@link InetAddress#getAllByName} does. */
    interface Lookup {
        InetAddress[] resolveHost(String host) throws UnknownHostException;
    }

    private final Lookup lookup;

    /** Connections to one name share a query, so each name occupies at most one thread. */
    private final Map<String, CompletableFuture<List<InetAddress>>> queriesByHost = new ConcurrentHashMap<>();

    BackgroundResolver(Lookup lookup) {
        this.lookup = lookup;
    }

    @Override
    protected AddressResolver<InetSocketAddress> newResolver(EventExecutor executor) {
        return new InetNameResolver(executor) {
            @Override
            protected void doResolve(String host, Promise<InetAddress> promise) {
                completePromise(host, promise, List::getFirst);
            }

            @Override
            protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
                completePromise(host, promise, Function.identity());
            }
        }.asAddressResolver();
    }

    private <T> void completePromise(String host, Promise<T> promise, Function<List<InetAddress>, T> selection) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null) {
            promise.trySuccess(selection.apply(List.of(literal)));
            return;
        }
        var _ = queriesByHost.computeIfAbsent(host, this::startQuery).whenComplete((addresses, failure) -> {
            var _ = failure == null ? promise.trySuccess(selection.apply(addresses)) : promise.tryFailure(failure);
        });
    }

    private CompletableFuture<List<InetAddress>> startQuery(String host) {
        var query = new CompletableFuture<List<InetAddress>>();
        THREADS.execute(() -> {
            try {
                query.complete(List.of(lookup.resolveHost(host)));
            } catch (UnknownHostException | RuntimeException e) {
                query.completeExceptionally(e);
            } finally {
                queriesByHost.remove(host);
            }
        });
        return query;
    }
}
