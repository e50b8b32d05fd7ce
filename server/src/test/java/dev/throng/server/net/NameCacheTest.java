package dev.throng.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolver.LookupPolicy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The stub blocks until its answer is completed, as the system's resolver does with a silent name server. */
@Timeout(60)
class NameCacheTest {
    private static final InetAddress FIRST = InetAddress.ofLiteral("127.0.0.2");
    private static final InetAddress SECOND = InetAddress.ofLiteral("127.0.0.3");

    private final AtomicInteger queryCount = new AtomicInteger();
    private volatile CompletableFuture<InetAddress> answer = new CompletableFuture<>();

    private final InetAddressResolver system = new InetAddressResolver() {
        @Override
        public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) throws UnknownHostException {
            queryCount.incrementAndGet();
            try {
                return Stream.of(answer.join());
            } catch (CompletionException _) {
                throw new UnknownHostException("the query timed out");
            }
        }

        @Override
        public String lookupByAddress(byte[] address) {
            throw new AssertionError("the system's resolver was asked for a name");
        }
    };

    private NameCache cache = new NameCache(system, Duration.ofMillis(10), Duration.ZERO);

    @AfterEach
    void releaseQueries() {
        answer.complete(FIRST);
    }

    @Test
    void keepsLastAddressWhileNameServerIsSilentAndFollowsMovedName() throws UnknownHostException {
        answer.complete(FIRST);
        await().ignoreExceptions().until(() -> lookUpName().equals(List.of(FIRST)));

        var timedOut = new CompletableFuture<InetAddress>();
        answer = timedOut;
        assertThat(lookUpName()).containsExactly(FIRST);
        timedOut.completeExceptionally(new UnknownHostException());
        assertThat(lookUpName()).containsExactly(FIRST);

        answer = CompletableFuture.completedFuture(SECOND);
        await().until(() -> lookUpName().equals(List.of(SECOND)));
    }

    @Test
    void failsForUnknownNameWithoutWaitingAndSendsOneQuery() {
        for (int index = 0; index < 3; index++) {
            assertThatThrownBy(this::lookUpName).hasMessageContaining("the name server has not answered");
        }
        await().until(() -> queryCount.get() == 1);
    }

    @Test
    void returnsNewAddressAtOnceIfNameServerAnswers() throws UnknownHostException {
        cache = new NameCache(system, Duration.ofMinutes(1), Duration.ZERO);
        for (InetAddress address : List.of(FIRST, SECOND)) {
            answer = CompletableFuture.completedFuture(address);
            assertThat(lookUpName()).containsExactly(address);
        }
    }

    @Test
    void makesNoReverseLookup() {
        assertThatThrownBy(() -> cache.lookupByAddress(FIRST.getAddress())).isInstanceOf(UnknownHostException.class);
    }

    private List<InetAddress> lookUpName() throws UnknownHostException {
        return cache.lookupByName("node.invalid", LookupPolicy.of(LookupPolicy.IPV4))
                .toList();
    }
}
