package dev.throng.world.entity;

import static dev.throng.world.entity.EntityRow.CREDIT_REMAINING_MS;
import static dev.throng.world.entity.EntityRow.HEADING;
import static dev.throng.world.entity.EntityRow.IDLE_MS;
import static dev.throng.world.entity.EntityRow.LAST_INPUT_SEQUENCE;
import static dev.throng.world.entity.EntityRow.MOVEMENT_BUDGET;

import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;

/** Applies an avatar's steps, and keeps the budget that limits its speed. It uses only the avatar's row. */
public final class Movements {
    /** A client's queue of inputs is full after this long. */
    public static final int MAX_CREDITED_OUTAGE_MS = SessionLimits.MAX_UNACKNOWLEDGED_INPUTS * Limits.TICK_MS;

    private static final int MAX_BUDGET = Limits.MAX_INPUT_BURST * Limits.MAX_STEP;
    private static final int BUDGET_PER_SECOND = 21 * Limits.MAX_STEP;
    private static final int MAX_CREDITED_BUDGET = SessionLimits.MAX_UNACKNOWLEDGED_INPUTS * Limits.MAX_STEP;

    /** Covers a client's reconnection and the transfer of its backlog. */
    private static final int CREDIT_LIFETIME_MS = 15_000;

    private static final int MIN_INPUT_COST = 10;
    private static final float ACTION_RATE_DECAY_PER_MS = 1 / 5000f;

    private static final byte[] COSTS_BY_SQUARED_LENGTH = new byte[Limits.MAX_STEP * Limits.MAX_STEP + 1];

    static {
        for (int squaredLength = 0; squaredLength < COSTS_BY_SQUARED_LENGTH.length; squaredLength++) {
            COSTS_BY_SQUARED_LENGTH[squaredLength] = (byte) Math.max(MIN_INPUT_COST, (int) Math.sqrt(squaredLength));
        }
    }

    private Movements() {}

    /** Returns the part of the movement budget that {@code input} uses. */
    public static int computeCost(Input input) {
        return input.action() != null ? Limits.MAX_STEP : computeStepCost(input.dx(), input.dy(), input.dz());
    }

    public static int getBudget(EntityRow avatar) {
        return avatar.getInt(MOVEMENT_BUDGET);
    }

    /** Applies the movement of the next input, or returns false if the movement budget does not cover it yet. */
    public static boolean applyInput(EntityRow avatar, Input input, AccessControl access) {
        boolean accepted = tryAcceptInput(avatar, computeCost(input), input.heading());
        if (accepted) {
            access.moveAvatar(avatar, input.dx(), input.dy(), input.dz());
        }
        return accepted;
    }

    /** As {@link #applyInput}, for an input without an action. */
    public static boolean applyStep(EntityRow avatar, int dx, int dy, int dz, int heading, AccessControl access) {
        boolean accepted = tryAcceptInput(avatar, computeStepCost(dx, dy, dz), heading);
        if (accepted) {
            access.moveAvatar(avatar, dx, dy, dz);
        }
        return accepted;
    }

    /** Lets {@code elapsedMs} pass, and returns whether the avatar has had no input for the logout timeout. */
    public static boolean advanceTime(EntityRow avatar, int elapsedMs) {
        int budget = avatar.getInt(MOVEMENT_BUDGET);
        if (budget > MAX_BUDGET && avatar.getInt(CREDIT_REMAINING_MS) > elapsedMs) {
            avatar.setInt(CREDIT_REMAINING_MS, avatar.getInt(CREDIT_REMAINING_MS) - elapsedMs);
        } else {
            avatar.setInt(MOVEMENT_BUDGET, Math.min(MAX_BUDGET, budget + elapsedMs * BUDGET_PER_SECOND / 1000));
        }
        avatar.decayActionRate(1 - elapsedMs * ACTION_RATE_DECAY_PER_MS);
        avatar.setInt(IDLE_MS, avatar.getInt(IDLE_MS) + elapsedMs);
        return avatar.getInt(IDLE_MS) >= Limits.LOGOUT_TIMEOUT_MS;
    }

    /** Adds the movement budget of {@code outageMs}, beyond the usual maximum. The excess expires. */
    public static void creditOutage(EntityRow avatar, int outageMs) {
        long budget = avatar.getInt(MOVEMENT_BUDGET) + (long) outageMs * BUDGET_PER_SECOND / 1000;
        avatar.setInt(MOVEMENT_BUDGET, (int) Math.min(MAX_CREDITED_BUDGET, budget));
        avatar.setInt(CREDIT_REMAINING_MS, CREDIT_LIFETIME_MS);
    }

    static void resetBudget(EntityRow avatar) {
        avatar.setInt(MOVEMENT_BUDGET, MAX_BUDGET);
        avatar.setInt(IDLE_MS, 0);
    }

    /** The remaining time of a credit counts, and is stored, only while the budget exceeds its maximum. */
    static void writeFields(EntityRow avatar, ByteWriter writer) {
        writer.writeByte(avatar.heading());
        writer.writeVarint(avatar.lastInputSequence());
        writer.writeVarint(avatar.getInt(MOVEMENT_BUDGET));
        if (avatar.getInt(MOVEMENT_BUDGET) > MAX_BUDGET) {
            writer.writeVarint(avatar.getInt(CREDIT_REMAINING_MS));
        }
        writer.writeVarint(avatar.getInt(IDLE_MS));
    }

    static void readFields(EntityRow avatar, ByteReader reader) {
        avatar.setInt(HEADING, reader.readUnsignedByte());
        avatar.setLong(LAST_INPUT_SEQUENCE, reader.readVarint());
        avatar.setInt(MOVEMENT_BUDGET, (int) reader.readVarint());
        if (avatar.getInt(MOVEMENT_BUDGET) > MAX_BUDGET) {
            avatar.setInt(CREDIT_REMAINING_MS, (int) reader.readVarint());
        }
        avatar.setInt(IDLE_MS, (int) reader.readVarint());
    }

    private static int computeStepCost(int dx, int dy, int dz) {
        return COSTS_BY_SQUARED_LENGTH[dx * dx + dy * dy + dz * dz];
    }

    private static boolean tryAcceptInput(EntityRow avatar, int cost, int heading) {
        int budget = getBudget(avatar);
        if (cost > budget) {
            return false;
        }
        avatar.setInt(MOVEMENT_BUDGET, budget - cost);
        avatar.setInt(IDLE_MS, 0);
        avatar.setLong(LAST_INPUT_SEQUENCE, avatar.lastInputSequence() + 1);
        avatar.setInt(HEADING, heading);
        return true;
    }
}
