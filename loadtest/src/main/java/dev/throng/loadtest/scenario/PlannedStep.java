package dev.throng.loadtest.scenario;

import dev.throng.protocol.game.Position;
import org.jspecify.annotations.Nullable;

/**
 * A step as one group takes it.
 *
 * @param startNs from the start of the run
 * @param destination the point drawn for a teleport or a walk
 */
public record PlannedStep(long startNs, Step step, @Nullable Position destination) {}
