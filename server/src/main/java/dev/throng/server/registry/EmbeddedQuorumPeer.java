package dev.throng.server.registry;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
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
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ZooKeeper member that also forms one ensemble with members whose epochs have restarted, as those of emptied or restored nodes have.
 * It does not matter whose data wins, since the running nodes republish all of it.
 */
final class EmbeddedQuorumPeer extends QuorumPeer {
    private static final Logger LOG = LoggerFactory.getLogger(EmbeddedQuorumPeer.class);

    private final List<URI> members;
    private final AtomicBoolean steppingDown = new AtomicBoolean();

    EmbeddedQuorumPeer(List<URI> members) throws SaslException {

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

    @Override
    protected Leader makeLeader(FileTxnSnapLog logFactory) throws IOException, X509Exception {
        return new Leader(this, new LeaderZooKeeperServer(logFactory, this, getZkDb())) {
            @Override
            public long getEpochToPropose(long memberId, long lastAcceptedEpoch)
                    throws InterruptedException, IOException {

                long epoch = super.getEpochToPropose(memberId, lastAcceptedEpoch);
                if (lastAcceptedEpoch > epoch) {
                    stepDown(memberId, lastAcceptedEpoch);
                }
                return epoch;
            }
        };
    }

    /**
     * Causes an election for a member that would refuse this leader indefinitely, since it has accepted a higher epoch.
     * This member accepts that epoch too, so every quorum that includes either proposes a higher one.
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
}
