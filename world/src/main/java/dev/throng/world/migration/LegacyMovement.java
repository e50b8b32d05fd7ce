package dev.throng.world.migration;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;

/** An avatar's inputs, movement budget and idle time in formats 2 to 5. */
final class LegacyMovement {
    private static final int MAX_STEP = 125;
    private static final int MAX_BACKLOG_INPUTS = 4_096;
    private static final int MAX_BUDGET = 200 * MAX_STEP;
    private static final int BUDGET_PER_SECOND = 21 * MAX_STEP;
    private static final int CREDIT_LIFETIME_MS = 15_000;
    private static final int MIN_CREDITED_IDLE_MS = 1_000;
    private static final int MIN_INPUT_COST = 10;
    private static final int LOGOUT_TIMEOUT_MS = 60_000;

    static final int MAX_CREDITED_OUTAGE_MS = MAX_BACKLOG_INPUTS * Limits.TICK_MS;

    long lastInputSequence;
    int idleMs;
    private int heading;
    private int budget = MAX_BUDGET;
    private int creditRemainingMs;

    boolean tryApplyInput(LegacyAvatar avatar, Input input) {
        int squaredLength = input.dx() * input.dx() + input.dy() * input.dy() + input.dz() * input.dz();
        int cost = input.action() != null ? MAX_STEP : Math.max(MIN_INPUT_COST, (int) Math.sqrt(squaredLength));
        if (cost > budget) {
            return false;
        }
        budget -= cost;
        idleMs = 0;
        lastInputSequence++;
        heading = input.heading();
        avatar.move(input.dx(), input.dy(), input.dz());
        return true;
    }

    /** Returns whether the avatar has had no input for the logout timeout. */
    boolean advanceTime(int elapsedMs) {
        if (budget > MAX_BUDGET && creditRemainingMs > elapsedMs) {
            creditRemainingMs -= elapsedMs;
        } else {
            budget = Math.min(MAX_BUDGET, budget + elapsedMs * BUDGET_PER_SECOND / 1000);
        }
        idleMs += elapsedMs;
        return idleMs >= LOGOUT_TIMEOUT_MS;
    }

    void renewSession() {
        if (idleMs >= MIN_CREDITED_IDLE_MS && budget >= MAX_BUDGET) {
            creditOutage(budget > MAX_BUDGET ? idleMs : 1);
        }
        idleMs = 0;
    }

    void creditOutage(int outageMs) {
        budget = (int) Math.min(MAX_BACKLOG_INPUTS * MAX_STEP, budget + (long) outageMs * BUDGET_PER_SECOND / 1000);
        creditRemainingMs = CREDIT_LIFETIME_MS;
    }

    void resetBudget() {
        budget = MAX_BUDGET;
        idleMs = 0;
    }

    void write(ByteWriter writer) {
        writer.writeByte(heading);
        writer.writeVarint(lastInputSequence);
        writer.writeVarint(budget);
        if (budget > MAX_BUDGET) {
            writer.writeVarint(creditRemainingMs);
        }
        writer.writeVarint(idleMs);
    }

    void read(ByteReader reader) {
        heading = reader.readUnsignedByte();
        lastInputSequence = reader.readVarint();
        budget = (int) reader.readVarint();
        creditRemainingMs = budget > MAX_BUDGET ? (int) reader.readVarint() : 0;
        idleMs = (int) reader.readVarint();
    }
}
