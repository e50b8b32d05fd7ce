package dev.throng.server.admin;

import dev.throng.protocol.node.NodeDescriptor;
import java.util.List;

/** What the admin API does to its node. A method throws {@link ApiException} while the node cannot answer. */
public interface NodeControl {
    NodeStatus getStatus();

    /** Throws if one of the node's threads has stalled. */
    void checkHealth();

    /** Returns every node that this run has heard of, itself included. */
    List<NodeDescriptor> listKnownNodes();

    /** Returns the live nodes that are not draining. */
    List<NodeDescriptor> listAvailableNodes();

    void setDraining(boolean draining);

    /** Returns whether the grant is committed, by this call or an earlier one. */
    boolean grantItem(long avatarId, long itemId);

    void setPartition(AdminMessages.Partition request);

    void setLinkFaults(AdminMessages.LinkFaults request);

    void setClockSkew(AdminMessages.ClockSkew request);
}
