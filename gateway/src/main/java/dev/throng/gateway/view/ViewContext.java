package dev.throng.gateway.view;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeEnvironment;
import java.util.function.LongSupplier;

/**
 * What all views of a gateway share.
 *
 * @param runningMs the time without stalls, for the timeouts of waits for a region
 * @param writer the frame under construction; views send one at a time
 */
record ViewContext(
        NodeEnvironment environment,
        LongSupplier nowMs,
        LongSupplier runningMs,
        Directory directory,
        Mirror mirror,
        EntityResolver resolver,
        SpatialIndex index,
        NearestSelector selector,
        SendScheduler scheduler,
        EntryPacer pacer,
        AreaPlanner planner,
        CrowdDensity crowd,
        ViewCounters counters,
        ByteWriter writer) {}
