package dev.throng.simulation.network;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.link.ComponentIds;
import dev.throng.protocol.link.Packet;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.ShardIds;
import dev.throng.simulation.runtime.EventLoop;
import dev.throng.simulation.runtime.Latency;
import dev.throng.simulation.runtime.Pipe;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The direct connections between nodes, as {@link Packet.Sender} describes them. */
public final class PeerNetwork {
    private static final long LOOPBACK_DELAY_NS = 20_000;
    private static final int LOSS_RATIO = 8;

    /** What a link does to the messages that reach its end. */
    public enum Obstruction {
        /** Delivers them when the obstruction ends, as TCP does after a short outage. */
        HOLD,
        DROP,
        /** Drops one in {@link #LOSS_RATIO}, as connections that are reset repeatedly do. */
        LOSS
    }

    /** Receives the packets for one node. {@code hopId} has sent {@code packet} to its component {@code componentId}. */
    public interface Receiver {
        void receivePacket(int hopId, int componentId, Packet packet);
    }

    /** Sees each delivered message, with an action that delivers it once more. */
    public interface DeliveryObserver {
        void onDelivered(byte[] message, Runnable redelivery);
    }

    private final EventLoop loop;
    private final RandomGenerator random;
    private final Latency latency;
    private final Int2ObjectHashMap<Receiver> receivers = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Link> links = new Int2ObjectHashMap<>();
    private final Map<Service, DeliveryObserver> observers = new EnumMap<>(Service.class);
    private Receiver packetObserver = (_, _, _) -> {};

    public PeerNetwork(EventLoop loop, RandomGenerator random, Latency latency) {
        this.loop = loop;
        this.random = random;
        this.latency = latency;
    }

    /** Packets for {@code nodeId} go to {@code receiver} from now on. */
    public void attachNode(int nodeId, Receiver receiver) {
        receivers.put(nodeId, receiver);
        getLink(nodeId, nodeId).pipe.clear();
    }

    public Packet.Sender createSender(int componentId) {
        return (nextHopId, packet) -> {
            Limits.requireRange("nextHopId", nextHopId, ComponentIds.MIN_ID, ComponentIds.MAX_ID);
            packetObserver.receivePacket(componentId, nextHopId, packet);
            getLink(ComponentIds.getNodeId(componentId), ComponentIds.getNodeId(nextHopId))
                    .send(componentId, nextHopId, packet);
        };
    }

    /** Returns the observer to which a process reports the messages of {@code service} that it delivers. */
    public @Nullable DeliveryObserver findObserver(Service service) {
        return observers.get(service);
    }

    public void observeDeliveries(Service service, DeliveryObserver observer) {
        observers.put(service, observer);
    }

    /** {@code observer} sees each packet when it is sent. */
    public void observePackets(Receiver observer) {
        packetObserver = observer;
    }

    /** Obstructs one direction, and returns the action that ends the obstruction. Obstructions may overlap. */
    public Runnable obstructLink(int sourceNodeId, int targetNodeId, Obstruction obstruction) {
        Link link = getLink(sourceNodeId, targetNodeId);
        link.obstructions.add(obstruction);
        return () -> {
            link.obstructions.remove(obstruction);
            link.pipe.resume();
        };
    }

    /** Adds delay to one direction, and returns the action that removes it. */
    public Runnable delayLink(int sourceNodeId, int targetNodeId, long delayNs) {
        Link link = getLink(sourceNodeId, targetNodeId);
        link.extraDelayNs += delayNs;
        return () -> link.extraDelayNs -= delayNs;
    }

    private Link getLink(int sourceNodeId, int targetNodeId) {
        int key = sourceNodeId * (ShardIds.MAX_NODE_ID + 1) + targetNodeId;
        Link link = links.get(key);
        if (link == null) {
            link = new Link(sourceNodeId, targetNodeId);
            links.put(key, link);
        }
        return link;
    }

    private final class Link {
        private final int sourceNodeId;
        private final int targetNodeId;
        private final List<Obstruction> obstructions = new ArrayList<>();
        private final Pipe pipe = new Pipe(loop, () -> obstructions.contains(Obstruction.HOLD));
        private long extraDelayNs;
        private long batchTimeNs = -1;
        private long batchDelayNs;

        Link(int sourceNodeId, int targetNodeId) {
            this.sourceNodeId = sourceNodeId;
            this.targetNodeId = targetNodeId;
        }

        private boolean drawLoss() {
            return obstructions.contains(Obstruction.DROP)
                    || (obstructions.contains(Obstruction.LOSS) && random.nextInt(LOSS_RATIO) == 0);
        }

        void send(int hopId, int nextHopId, Packet packet) {
            loop.recordTrace(Arrays.hashCode(packet.payload()));
            // Messages of one poll are flushed together.
            if (batchTimeNs != loop.nanoTime()) {
                batchTimeNs = loop.nanoTime();
                batchDelayNs = sourceNodeId == targetNodeId ? LOOPBACK_DELAY_NS : latency.drawNs(random) + extraDelayNs;
            }
            pipe.send(batchDelayNs, () -> {
                Receiver receiver = receivers.get(targetNodeId);
                if (receiver != null && !drawLoss()) {
                    receiver.receivePacket(hopId, nextHopId, packet);
                }
            });
        }
    }
}
