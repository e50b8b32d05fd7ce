package dev.throng.server.admin;

import dev.throng.protocol.node.AdmissionStatus;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.Redundancy;
import dev.throng.protocol.node.UnavailableShard;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.world.GrantResult;
import dev.throng.world.admin.AreaListing;
import dev.throng.world.admin.AvatarCommand;
import dev.throng.world.admin.AvatarReport;
import dev.throng.world.admin.ObjectCommand;
import dev.throng.world.admin.ObjectReport;
import dev.throng.world.feed.FeedPage;
import dev.throng.world.feed.FeedQuery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the admin API does to its node. A method throws {@link ApiException} while the node cannot answer. */
public interface NodeControl {
    /**
     * What a node knows of the parts of the cluster that cannot report for themselves.
     *
     * @param removedNodeIds the nodes that stopped after their decommission was complete
     * @param gatewayIds the gateways, except those that stopped while draining or have been absent for minutes
     */
    record GossipView(
            List<UnavailableShard> unavailableShards,
            List<Integer> removedNodeIds,
            List<Integer> gatewayIds,
            List<HealthHistory.Event> events) {}

    NodeStatus getStatus();

    GossipView getGossipView();

    /** Returns null while the server waits for its cluster definition. */
    @Nullable
    Redundancy findRedundancy();

    /** Returns null while the server waits for its cluster definition. */
    @Nullable
    AdmissionStatus findAdmissionStatus();

    /** Returns 0 while the server waits for its cluster definition. */
    long findClusterId();

    /** Throws if one of the node's threads has stalled. */
    void checkHealth();

    /** Returns every node that this run has heard of, itself included. */
    List<NodeDescriptor> listKnownNodes();

    /** Returns the live gateways that are not draining, embedded ones included. */
    List<NodeDescriptor> listAvailableGateways();

    /** Returns the latest advertisement of each shard. */
    List<Advertisement.Shard> listShards();

    void setDraining(boolean draining);

    void setDecommissioning(boolean decommissioning);

    /** Waits until the avatar's answer to the grant is committed. */
    GrantResult grantItem(long avatarId, long itemId, long requestKey);

    /** Waits for the settings of the shard that owns them. */
    VersionedSettings readSettings();

    /** Commits {@code proposal} if it is the next version, and returns the settings after that. */
    VersionedSettings proposeSettings(VersionedSettings proposal);

    ObjectReport callObject(long objectId, ObjectCommand command);

    long readClusterTimeMs();

    AreaListing listArea(AreaListing.Query query);

    FeedPage readFeed(FeedQuery query);

    AvatarReport describeAvatar(long avatarId);

    /** Waits until the command's outcome is committed. */
    AvatarReport applyCommand(long avatarId, long requestKey, AvatarCommand command);

    void setPartition(AdminMessages.Partition request);

    void setLinkFaults(AdminMessages.LinkFaults request);

    void setClockSkew(AdminMessages.ClockSkew request);
}
