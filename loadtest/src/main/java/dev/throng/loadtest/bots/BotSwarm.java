package dev.throng.loadtest.bots;

import dev.throng.client.ClientLoop;
import dev.throng.client.ThrongClient;
import dev.throng.loadtest.scenario.Plan;
import dev.throng.loadtest.scenario.PlannedGroup;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.telemetry.Stage;
import dev.throng.protocol.telemetry.StageRecorder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.MutableLong;

/**
 * The bots of one {@link ClientLoop}. They use no thread, clock or I/O but the loop's, and their
 * random choices depend only on the scenario's seed.
 *
 * <p>A timing wheel with one revolution per tick gives each bot a fixed random phase. A slot's bots run as one
 * {@link ClientLoop#runBatch batch}. On a late loop they play all their overdue ticks in it, with the original due times, so the offered load never
 * depends on the server's answers, and a late tick costs less than a punctual one.
 */
public final class BotSwarm {
    private static final int SLOT_COUNT = Limits.TICK_MS;
    private static final long SLOT_NS = Limits.TICK_NS / SLOT_COUNT;

    /** A late loop alternates between inputs and its sockets. Unread clients would probe their gateways, at more cost. */
    private static final int MAX_OVERDUE_BOTS_PER_TASK = 32;

    /** A member that trails its group's path by this many ticks is still well within its distance of separation. */
    private static final int MAX_TICKS_PER_BATCH = 10;

    /** Time for the last offers of other swarms to arrive. */
    private static final int MIN_SETTLE_TICKS = 2 * Ticks.PER_SECOND;

    /** How long after the scenario's duration the bots finish at the latest. It exceeds a trade's timeout. */
    public static final int MAX_SETTLE_SECONDS = 15;

    private final BotEnvironment environment;
    private final StageRecorder stages;
    private final List<Bot> bots = new ArrayList<>();
    private final List<List<Bot>> slots = new ArrayList<>();
    private final MutableLong endTick;
    private final Runnable dueSlotTask = this::runDueSlots;
    private final Runnable slotTask = this::playSlot;
    private final List<ThrongClient> slotClients = new ArrayList<>();

    /** For each slot, the first tick that it has not played. */
    private final long[] nextTicks = new long[SLOT_COUNT];

    private Runnable onFinished = () -> {};

    /** The tick up to which the current slot plays. */
    private long tick;

    private int slotIndex;
    private boolean waitingForBacklog;
    private long previousBacklog;
    private long postponedTicks;

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private long prefetchChecksum;

    public BotSwarm(BotEnvironment environment, Plan plan, List<PlannedGroup> groups) {
        this.environment = environment;
        stages = environment.recorder().getBotStages().createChild();
        Scenario scenario = plan.getScenario();
        endTick = new MutableLong(Math.ceilDiv(Scenario.toNanos(scenario.durationSeconds()), Limits.TICK_NS));
        List<BotContext> contexts = scenario.populations().stream()
                .map(population -> new BotContext(
                        environment,
                        scenario.seed(),
                        plan.getAvatarCount(),
                        endTick,
                        population,
                        new TargetSelector(scenario.seed(), population.targetZipfExponent())))
                .toList();
        while (slots.size() < SLOT_COUNT) {
            slots.add(new ArrayList<>());
        }
        for (PlannedGroup group : groups) {
            BotContext context = contexts.get(group.populationIndex());
            Roster party = group.createParty();
            bots.addAll(new BotGroup(context, group, party).getMembers());
            group.distantMembers().forEach(member -> bots.addAll(new BotGroup(context, member, party).getMembers()));
        }
        for (Bot bot : bots) {
            slots.get(bot.drawPhase(SLOT_COUNT)).add(bot);
        }
    }

    /**
     * Runs the scenario. After its duration the bots let their trades close, submit to the recorder's audit and
     * disconnect; then {@code onFinished} runs on the loop. Any thread may call this, once.
     */
    public void start(Runnable onFinished) {
        this.onFinished = onFinished;
        environment.loop().schedule(getDueNs(), dueSlotTask);
    }

    /** Ends the scenario at {@code endNs} of the loop's clock, unless it ends sooner. Any thread may call this. */
    public void stopAt(long endNs) {
        long stopTick = Math.ceilDiv(endNs - environment.startNs(), Limits.TICK_NS);
        ClientLoop loop = environment.loop();
        loop.schedule(loop.nanoTime(), () -> endTick.set(Math.min(endTick.get(), stopTick)));
    }

    private void runDueSlots() {
        ClientLoop loop = environment.loop();
        long nowNs = loop.nanoTime();
        int botCount = 0;
        do {
            tick = nextTicks[slotIndex] + Math.clamp((nowNs - getDueNs()) / Limits.TICK_NS, 0, MAX_TICKS_PER_BATCH - 1);
            if (slotIndex == 0 && isFinished(nowNs)) {
                bots.forEach(Bot::finish);
                onFinished.run();
                return;
            }
            List<Bot> slot = slots.get(slotIndex);
            slotClients.clear();
            for (int index = 0; index < slot.size(); index++) {
                if (slot.get(index).findOpenClient() instanceof ThrongClient client) {
                    slotClients.add(client);
                }
            }
            for (int index = 0; index < slot.size(); index++) {
                prefetchChecksum += slot.get(index).prefetchState();
            }
            loop.runBatch(slotClients, slotTask);
            botCount += slot.size();
            selectSlot();
        } while (getDueNs() - nowNs <= 0 && botCount < MAX_OVERDUE_BOTS_PER_TASK);
        stages.recordDuration(Stage.BOT_READ, loop.getReadBacklogNs(), botCount);
        loop.schedule(getDueNs(), dueSlotTask);
    }

    private void playSlot() {
        List<Bot> slot = slots.get(slotIndex);
        for (; nextTicks[slotIndex] <= tick; nextTicks[slotIndex]++) {
            long dueNs = getDueNs();
            for (int index = 0; index < slot.size(); index++) {
                slot.get(index).onTick(nextTicks[slotIndex], dueNs);
            }
            stages.recordDuration(Stage.BOT_LAG, environment.loop().nanoTime() - dueNs, slot.size());
        }
    }

    /**
     * Selects the slot that is due first. That is not always the following one, since a late slot plays several ticks. Of the empty slots only
     * slot 0 counts, which ends the run.
     */
    private void selectSlot() {
        slotIndex = 0;
        for (int index = 1; index < SLOT_COUNT; index++) {
            if (nextTicks[index] < nextTicks[slotIndex] && !slots.get(index).isEmpty()) {
                slotIndex = index;
            }
        }
    }

    /**
     * Makes the settling time start only when the bots' backlog of inputs has stopped shrinking. After a long outage
     * the speed limit paces that backlog, and no deadline applies to it.
     */
    public void waitForBacklog() {
        waitingForBacklog = true;
    }

    private void postponeSettling() {
        long backlog = bots.stream().mapToLong(Bot::countBacklog).sum();
        if (backlog < previousBacklog) {
            postponedTicks = Math.max(0, tick - endTick.get());
        }
        previousBacklog = backlog;
    }

    /** The limit is on the clock, so that bots which are far behind still end with their history. */
    private boolean isFinished(long nowNs) {
        if (waitingForBacklog && tick % Ticks.PER_SECOND == 0) {
            postponeSettling();
        }
        long settleTicks = tick - endTick.get();
        return (nowNs - environment.startNs()) / Limits.TICK_NS - endTick.get() - postponedTicks
                        >= MAX_SETTLE_SECONDS * Ticks.PER_SECOND
                || (settleTicks >= MIN_SETTLE_TICKS && bots.stream().allMatch(Bot::isSettled));
    }

    private long getDueNs() {
        return environment.startNs() + nextTicks[slotIndex] * Limits.TICK_NS + slotIndex * SLOT_NS;
    }
}
