package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.Step;
import dev.throng.protocol.client.Pose;
import dev.throng.protocol.client.PoseCode;
import dev.throng.protocol.codec.BitWriter;

/** Converts a region's {@link Step} to a view's {@link PoseCode#STEP}. */
public final class StepCodes {
    private static final long X_Y_AND_HEADING = PoseCode.STEP_MASK & Pose.pack(-1, -1, 0, -1);
    private static final HeaderTable HEADERS = HeaderTable.create(PoseCode.STEP);

    private StepCodes() {}

    /** Returns the code for a client that has {@code previousStep}, which changed the heading by {@code previousTurn}. */
    public static long encodePredicted(int step, int previousStep, int previousTurn) {
        long pose = toPose(step);
        long ranges = PoseCode.getStepRanges(pose, toPose(previousStep + Step.encode(0, 0, 0, previousTurn)));
        int header =
                HEADERS.findHeader(Pose.getX(ranges) | Pose.getY(ranges), Pose.getZ(ranges), Pose.getHeading(ranges));
        return PoseCode.STEP.encodePose(pose, header);
    }

    /** Returns the code for any client. */
    public static long encodeUnpredicted(int step) {
        return PoseCode.STEP.encodePose(toPose(step), PoseCode.WIDEST_HEADER);
    }

    /** Returns the {@link BitWriter} field of a code. */
    public static long createField(long code) {
        return BitWriter.createField(code, PoseCode.STEP.getLength(code));
    }

    /** Returns the change of the heading, in 0..255. */
    public static int getTurn(int step, int previousStep) {
        return (Step.getHeading(step) - Step.getHeading(previousStep)) & 0xFF;
    }

    private static long toPose(int step) {
        return Long.expand(step >>> Byte.SIZE, X_Y_AND_HEADING) | Pose.pack(0, 0, Step.getDz(step), 0);
    }
}
