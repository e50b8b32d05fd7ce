package dev.throng.server.registry;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.MultipleAddresses;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.Vote;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthServer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ZooKeeper member that stops if a quorum has elected a leader of a lower epoch than its own, as restored or emptied members do.
 * ZooKeeper would refuse that leader indefinitely, and the member's obsolete data would win the next election.
 *
 * <p>As a leader it takes its epoch from the clock. A member that was stopped while the others were restored or put back then loses
 * every later election, although their epochs have restarted.
 */
final class EpochCheckingPeer extends QuorumPeer {
    private static final Logger LOG = LoggerFactory.getLogger(EpochCheckingPeer.class);
    private static final Instant EPOCH_ORIGIN = Instant.parse("2020-01-01T00:00:00Z");

    /** An epoch has 31 bits, and a wrong clock must not exhaust them. */
    private static final long MAX_CLOCK_EPOCH = 1L << 30;

    private final InstantSource clock;
    private final List<URI> members;
    private final AtomicBoolean steppingDown = new AtomicBoolean();
    private volatile boolean obsolete;

    EpochCheckingPeer(InstantSource clock, List<URI> members) throws SaslException {
        this.clock = clock;
        this.members = members;
    }

    /** By default a member calls another back at the address that the other has bound, which may be private to its machine. */
    @Override
    public QuorumCnxManager createCnxnManager() {
        return new QuorumCnxManager(
                this,
                getMyId(),
                getView(),
                new NullQuorumAuthServer(),
                new NullQuorumAuthLearner(),
                getTickTime() * getSyncLimit(),
                getQuorumListenOnAllIPs(),
                quorumCnxnThreadsSize,
                false) {
            @Override
            public boolean initiateConnectionAsync(MultipleAddresses announced, Long memberId) {
                if (memberId < 1 || memberId > members.size()) {
                    return false;
                }
                URI member = members.get(memberId.intValue() - 1);
                return super.initiateConnectionAsync(
                        new MultipleAddresses(new InetSocketAddress(member.getHost(), member.getPort() + 2)), memberId);
            }
        };
    }

    /** Returns whether the member has stopped because its data is not from the elected leader's history. */
    boolean isObsolete() {
        return obsolete;
    }

    static long computeClockEpoch(Instant time) {
        return Math.clamp(Duration.between(EPOCH_ORIGIN, time).toSeconds(), 0, MAX_CLOCK_EPOCH);
    }

    /** Only the proposal is raised, since a member whose stored epoch were ahead would refuse an established leader. */
    @Override
    protected Leader makeLeader(FileTxnSnapLog logFactory) throws IOException, X509Exception {
        return new Leader(this, new LeaderZooKeeperServer(logFactory, this, getZkDb())) {
            @Override
            public long getEpochToPropose(long memberId, long lastAcceptedEpoch)
                    throws InterruptedException, IOException {
                long clockEpoch = computeClockEpoch(clock.instant());
                long epoch = super.getEpochToPropose(memberId, Math.max(lastAcceptedEpoch, clockEpoch));
                if (lastAcceptedEpoch > epoch) {
                    stepDown(memberId, lastAcceptedEpoch);
                }
                return epoch;
            }
        };
    }

    /**
     * Causes an election for a member that would refuse this leader indefinitely, since it has accepted the epoch of a failed leader
     * whose clock was ahead. This member accepts that epoch too, so every quorum that includes either proposes a higher one.
     */
    private void stepDown(long memberId, long acceptedEpoch) throws IOException {
        if (steppingDown.compareAndSet(false, true)) {
            LOG.warn(
                    "The ZooKeeper leader restarts, since memberId={} has a higher acceptedEpoch={}",
                    memberId,
                    acceptedEpoch);
            try {
                setAcceptedEpoch(Math.max(acceptedEpoch, getAcceptedEpoch()));
            } finally {
                // A shutdown interrupts the calling thread, which serves that member.
                Thread.ofPlatform().daemon().name("zookeeper-stop").start(this::shutdown);
            }
        }
    }

    /** Receives the result of each election, or null if the member stopped during it. */
    @Override
    @SuppressWarnings("UnsynchronizedOverridesSynchronized") // shutdown() joins threads that take this monitor.
    public void setCurrentVote(@Nullable Vote vote) {
        super.setCurrentVote(vote);
        try {
            if (vote != null && vote.getPeerEpoch() < getCurrentEpoch()) {
                obsolete = true;
                shutdown();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
