package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.Step;
import dev.throng.protocol.client.Pose;
import dev.throng.protocol.client.PoseCode;

/** Converts a region's {@link Step} to a view's {@link PoseCode#STEP}. */
public final class StepCodes {
    private StepCodes() {}

    /** Returns the code for a client that has {@code previousStep}, which changed the heading by {@code previousTurn}. */
    public static long encodePredicted(int step, int previousStep, int previousTurn) {
        return PoseCode.encodeStep(toPose(step), toPose(previousStep) + Pose.pack(0, 0, 0, previousTurn));
    }

    /** Returns the code for any client. */
    public static long encodeUnpredicted(int step) {
        return PoseCode.STEP.encodePose(toPose(step), PoseCode.STEP_MASK);
    }

    /** Returns the change of the heading, in 0..255. */
    public static int getTurn(int step, int previousStep) {
        return (Step.getHeading(step) - Step.getHeading(previousStep)) & 0xFF;
    }

    private static long toPose(int step) {
        return Pose.pack(Step.getDx(step), Step.getDy(step), Step.getDz(step), Step.getHeading(step));
    }
}
