package dev.throng.gateway;

import dev.throng.gateway.SessionCounters.Counter;
import dev.throng.gateway.view.Views;
import dev.throng.protocol.client.CloseCode;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.Component;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.WorldNotice;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.IntHashSet;

/**
 * A node's client sessions and their views. An input takes the path {@link ClientChannel}, {@link Session},
 * {@link InputRelay}, {@link InputBatcher}; frames come back from {@link Views}. Call every method on one thread.
 */
public final class Gateway implements Component {

    private static final long SESSION_SWEEP_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final long REFRESH_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private final GatewayContext context;
    private final TokenVerifier verifier;
    private final GroupRendezvous rendezvous;
    private final IntHashSet shardIdsWithNewLeader = new IntHashSet();
    private long sessionSweepDueNs = Long.MIN_VALUE;
    private long refreshDueNs = Long.MIN_VALUE;

    public Gateway(
            NodeEnvironment environment, ClusterDefinition cluster, TokenVerifier verifier, GatewayOptions options) {
        this.verifier = verifier;
        context = GatewayContext.create(environment, cluster, options);
        rendezvous = new GroupRendezvous(context.link());
    }

    /** Takes a connection whose WebSocket handshake has completed. It may close it before it returns. */
    public ClientConnection.Handler acceptConnection(ClientConnection connection) {
        var channel = new ClientChannel(context, verifier, connection);
        context.connections().addChannel(channel);
        int maxConnectionCount = context.connections().getOptions().maxConnectionCount();
        if (context.migrations().isDraining()) {
            channel.close(CloseCode.UNAVAILABLE, "gateway is draining");
        } else if (getConnectionCount() > maxConnectionCount) {
            channel.close(CloseCode.UNAVAILABLE, "gateway has reached maxConnectionCount=" + maxConnectionCount);
        }
        context.counters().increment(channel.isClosed() ? Counter.CONNECTIONS_REFUSED : Counter.CONNECTIONS_ACCEPTED);
        return channel;
    }

    @Override
    public void onMessage(int senderNodeId, Service service, byte[] message) {
        switch (service) {
            case WORLD_NOTICE -> onNotice(WorldNotice.CODEC.decode(message));
            case SESSION -> onPeerMessage(senderNodeId, PeerMessage.CODEC.decode(message));
            case MIRROR -> context.views().onMessage(senderNodeId, service, message);
            default -> throw new IllegalArgumentException("service=%s is not for the gateway".formatted(service));
        }
    }

    @Override
    public long poll() {
        // Inputs go first: building frames can take longer than the time that is left until the tick.
        context.batcher().poll(context.nanoTime());
        long dueNs = context.views().poll();
        while (!context.deferredTasks().isEmpty()) {
            context.deferredTasks().remove().run();
        }
        long nowNs = context.nanoTime();
        long runningNs = context.runningClock().nanoTime();
        if (!shardIdsWithNewLeader.isEmpty()) {
            context.connections().sweepSessions(session -> session.onLeaderChange(shardIdsWithNewLeader));
            context.voice().renewPresence(shardIdsWithNewLeader::contains);
            shardIdsWithNewLeader.clear();
        }
        if (nowNs >= refreshDueNs) {
            refresh(nowNs, runningNs);
        }
        if (getSessionCount() > 0) {
            if (nowNs >= sessionSweepDueNs) {
                sessionSweepDueNs = nowNs + SESSION_SWEEP_INTERVAL_NS;
                context.connections().sweepSessions(session -> session.checkTimeouts(nowNs, runningNs));
            }
            dueNs = Math.min(dueNs, sessionSweepDueNs);
        }
        context.link().flush();
        context.voice().flush();
        dueNs = Math.min(dueNs, context.batcher().poll(nowNs));
        dueNs = Math.min(dueNs, context.probe().poll(nowNs));
        dueNs = Math.min(dueNs, context.migrations().poll(nowNs));
        return Math.min(dueNs, refreshDueNs);
    }

    /** While draining, the gateway refuses connections and moves its sessions away. It is done at 0 sessions. */
    public void setDraining(boolean draining) {
        context.migrations().setDraining(draining);
    }

    public Directory getDirectory() {
        return context.directory();
    }

    public int getSessionCount() {
        return context.connections().getSessionCount();
    }

    /** Returns the open client connections, standbys included. */
    public int getConnectionCount() {
        return context.connections().getConnectionCount();
    }

    /** Returns the counters of the sessions and the views. */
    public Map<String, Long> getCounters() {
        Map<String, Long> counters = new TreeMap<>(context.views().getCounters());
        context.counters().export(counters);
        return counters;
    }

    private void refresh(long nowNs, long runningNs) {
        refreshDueNs = nowNs + REFRESH_INTERVAL_NS;
        context.nearbyNodes().refresh();
        context.connections().sweepChannels(channel -> channel.checkTimeouts(runningNs));
        context.connections().sweepSessions(_ -> {});
        context.voice().refresh(nowNs);
        rendezvous.expireEntries(nowNs);
    }

    private void onNotice(WorldNotice notice) {
        if (notice instanceof WorldNotice.Advertised advertised) {
            advertised.advertisements().forEach(this::onAdvertisement);
        }
        context.views().onNotice(notice);
        switch (notice) {
            case WorldNotice.Advertised _ -> {}
            case WorldNotice.TickPhase phase -> context.batcher().setTickTime(phase.tickTimeNs());
            case WorldNotice.Located located ->
                notifySessions(located.avatarId(), session -> session.onLocated(located));
            case WorldNotice.LoginRefused refused -> notifySessions(refused.avatarId(), Session::onLoginRefused);
            case WorldNotice.LoginSuperseded superseded ->
                notifySessions(superseded.avatarId(), session -> session.onLoginSuperseded(superseded.sessionId()));
            case WorldNotice.Offline offline ->
                notifySessions(offline.avatarId(), session -> session.onOffline(offline.sessionId()));
            case WorldNotice.Attached attached ->
                notifySessions(attached.state().avatarId(), session -> session.onAttached(attached));
            case WorldNotice.Fenced fenced -> notifySessions(fenced.avatarId(), session -> session.onFenced(fenced));
        }
    }

    private void notifySessions(long avatarId, Consumer<Session> action) {
        context.connections().findSessions(avatarId).forEach(action);
    }

    private void onAdvertisement(Advertisement advertisement) {
        Directory directory = context.directory();
        if (advertisement instanceof Advertisement.Shard shard) {
            Advertisement.Shard previous = directory.findShard(shard.shardId());
            if (directory.update(shard) && (previous == null || previous.term() != shard.term())) {
                shardIdsWithNewLeader.add(shard.shardId());
            }
        } else if (advertisement instanceof Advertisement.Node node) {
            boolean known = directory.isLive(node.descriptor().nodeId());
            if (directory.update(node) && !known) {
                // After a start, the first sessions should not wait a second for their standbys.
                refreshDueNs = Math.min(refreshDueNs, context.nanoTime() + SESSION_SWEEP_INTERVAL_NS);
            }
        } else {
            directory.update(advertisement);
        }
    }

    private void onPeerMessage(int senderNodeId, PeerMessage message) {
        switch (message) {
            case PeerMessage.Echo _ -> context.link().sendToPeer(senderNodeId, new PeerMessage.EchoReply());
            case PeerMessage.EchoReply _ -> context.probe().onEchoReply(senderNodeId);
            case PeerMessage.Presence presence -> rendezvous.onPresence(senderNodeId, presence, context.nanoTime());
            case PeerMessage.Placements placements -> placements.placements().forEach(context.voice()::onPlacement);
            case PeerMessage.GroupVoice voice -> context.voice().onPeerFrame(voice);
        }
    }
}
