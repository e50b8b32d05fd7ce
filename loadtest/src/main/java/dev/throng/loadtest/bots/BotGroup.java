package dev.throng.loadtest.bots;

import dev.throng.loadtest.scenario.ActionRates;
import dev.throng.loadtest.scenario.Plan;
import dev.throng.loadtest.scenario.PlannedGroup;
import dev.throng.loadtest.scenario.PlannedStep;
import dev.throng.loadtest.scenario.Step;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Takes the members of a group that stand together through their planned steps, and coordinates their teleports. */
final class BotGroup {
    private final BotContext context;
    private final PlannedGroup planned;
    private final RandomGenerator random;
    private final GroupPath path;
    private final List<Bot> members = new ArrayList<>();
    private final long joinTick;
    private long tick = -1;
    private int nextStepIndex;
    private ActionRates rates;
    private boolean leaving;

    /** The destination of a teleport step that no member has sent yet. */
    private @Nullable Position queuedDestination;

    /** The destination of the teleport that awaits its final result. */
    private @Nullable Position sentDestination;

    private long earliestTeleportTick;

    BotGroup(BotContext context, PlannedGroup planned, Roster party) {
        this.context = context;
        this.planned = planned;
        random = Plan.createRandom(context.seed(), planned.firstAvatarId(), planned.size());
        path = new GroupPath(planned.spawn(), random);
        joinTick = planned.joinNs() / Limits.TICK_NS;
        rates = context.population().actionsPerMinute();
        for (int index = 0; index < planned.size() - planned.distantMembers().size(); index++) {
            var identity = new Identity(
                            planned.firstAvatarId() + index,
                            context.population().performer(),
                            party)
                    .withRoles(context.population().roles());
            members.add(new Bot(context, this, identity, new Steering(path, index, random)));
        }
    }

    List<Bot> getMembers() {
        return members;
    }

    long getJoinTick() {
        return joinTick;
    }

    ActionRates getRates() {
        return rates;
    }

    boolean isLeaving() {
        return leaving;
    }

    boolean isTeleporting() {
        return queuedDestination != null || sentDestination != null;
    }

    /** Brings the group to {@code newTick}. The first member to reach a tick does the work, and on a late thread the others trail it. */
    void advanceTo(long newTick) {
        while (tick < newTick) {
            tick = Math.max(tick + 1, joinTick);
            advancePlan();
        }
    }

    private void advancePlan() {
        path.advance(tick);
        List<PlannedStep> steps = planned.steps();
        while (tick < context.endTick().get()
                && nextStepIndex < steps.size()
                && steps.get(nextStepIndex).startNs() <= tick * Limits.TICK_NS) {
            takeStep(steps.get(nextStepIndex++));
        }
    }

    /** Returns whether the group's teleport is due and {@code member} is the one to send it. */
    boolean isTeleportDue(Bot member) {
        return queuedDestination != null && sentDestination == null && tick >= earliestTeleportTick && isSender(member);
    }

    /** Returns the due teleport, which {@code member} must send. */
    Action startTeleport(Bot member) {
        Position destination = Objects.requireNonNull(queuedDestination);
        sentDestination = destination;
        queuedDestination = null;
        return new Action.Teleport(
                member.getSteering().getAssignedPosition(destination.x(), destination.y()), members.size() > 1);
    }

    /** Reports the final result of the action from {@link #startTeleport}. A refused group stays where it is. */
    void onTeleportResult(ActionStatus status) {
        Position destination = Objects.requireNonNull(sentDestination);
        sentDestination = null;
        if (status == ActionStatus.OK) {
            path.relocate(destination);
        } else if (status == ActionStatus.BUSY && queuedDestination == null) {
            queuedDestination = destination;
            earliestTeleportTick = Ticks.drawUniform(tick, 0.5, 1, random);
        }
    }

    /** The sender is the lowest-id member that is online and with the group, once every login has been answered. */
    private boolean isSender(Bot member) {
        Bot sender = null;
        for (Bot candidate : members) {
            if (candidate.isLoggingIn()) {
                return false;
            }
            if (candidate.isOnline() && (sender == null || (sender.isSeparated() && !candidate.isSeparated()))) {
                sender = candidate;
            }
        }
        return sender == member;
    }

    private void takeStep(PlannedStep plannedStep) {
        Step step = plannedStep.step();
        switch (step.command()) {
            case Step.Movement movement -> path.startMovement(movement, step.atSeconds(), plannedStep.destination());
            case Step.Teleport _ -> {
                queuedDestination = plannedStep.destination();
                path.resumeStationary();
            }
            case Step.Reconnect _ -> members.forEach(Bot::requestReconnect);
            case Step.Regroup _ ->
                members.stream().filter(Bot::isPlaying).skip(1).forEach(Bot::requestRegroup);
            case Step.SetRates setRates -> rates = setRates.actionsPerMinute();
            case Step.Leave _ -> leaving = true;
        }
    }
}
