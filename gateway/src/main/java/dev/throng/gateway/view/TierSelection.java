package dev.throng.gateway.view;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.Rectangle;

/** Decides when one view's tiers are selected, and holds the area that they need. */
final class TierSelection {
    /** How long a new area may take to fill, even on a busy gateway that had no subscription. */
    static final long FILL_DURATION_MS = 600;

    /** The promised second, less the age of the spatial index and the latency goal. */
    private static final long INTERVAL_MS = 750;

    /** A selection is repeated after this long when it may have caused a subscription. */
    private static final long FOLLOW_UP_DELAY_MS = 150;

    /** How long a session has to migrate before its gateway subscribes to the crowd of another node's region. */
    private static final long MIGRATION_GRACE_MS = 300;

    /** A move that causes an early selection, so that the subscriptions' margin stays ahead of a fast avatar. */
    private static final int EARLY_SELECTION_DISTANCE = 300;

    /** A move that no walk covers between two selections. */
    private static final int TELEPORT_DISTANCE = 3_000;

    private static final int INITIAL_RADIUS = 2_400;

    private final ViewContext context;
    private final ViewLists lists;
    private final Interests interests;

    private int selectedX;
    private int selectedY;
    private int radius;
    private long arrivedMs;
    private long areaStartMs;
    private long selectedMs;
    private long nextSelectionMs;

    /** When the spatial index of the latest selection was built. */
    private long indexTimeMs = Source.NEVER_MS;

    TierSelection(ViewContext context, ViewLists lists, Interests interests) {
        this.context = context;
        this.lists = lists;
        this.interests = interests;
    }

    /** Returns the square that contains the second tier. */
    Rectangle getArea() {
        return new Rectangle(selectedX, selectedY, selectedX, selectedY).expand(radius);
    }

    long getArrivedMs() {
        return arrivedMs;
    }

    boolean isMigrationExpected(long nowMs) {
        return nowMs < areaStartMs;
    }

    boolean isTeleport(int x, int y) {
        return !Position.isWithin(x - selectedX, y - selectedY, TELEPORT_DISTANCE);
    }

    /** Starts at a new position. Unless {@code immediately}, the session is expected to migrate. */
    void startArea(int x, int y, boolean immediately, long nowMs) {
        selectedX = x;
        selectedY = y;
        radius = INITIAL_RADIUS;
        arrivedMs = nowMs;
        areaStartMs = immediately ? nowMs : nowMs + MIGRATION_GRACE_MS;
        nextSelectionMs = nowMs;
        context.planner().expedite(areaStartMs);
    }

    boolean isPeriodOver(long nowMs) {
        return nowMs + ClientView.HALF_TICK_MS >= nextSelectionMs;
    }

    /** A new area fills as the answers to its subscriptions arrive, so those cause selections, at doubling intervals. */
    boolean isDue(int x, int y, long nowMs) {
        return isPeriodOver(nowMs)
                || interests.isChanged()
                || (interests.hasAppearedEntity() && nowMs - selectedMs >= FOLLOW_UP_DELAY_MS)
                || !Position.isWithin(x - selectedX, y - selectedY, EARLY_SELECTION_DISTANCE)
                || (nowMs - areaStartMs < FILL_DURATION_MS
                        && nowMs + ClientView.HALF_TICK_MS - indexTimeMs >= indexTimeMs - areaStartMs
                        && !lists.hasWaitingEntries()
                        && context.index().hasKeyframesSince(indexTimeMs));
    }

    void selectEntities(int x, int y, long nowMs) {
        context.counters().selections++;
        selectedX = x;
        selectedY = y;
        context.index().refresh(nowMs);
        indexTimeMs = context.index().getBuiltMs();
        interests.setPerformerIds(context.planner().findPerformerIds(x, y));
        boolean interestsChanged = interests.isChanged();
        interests.applyChanges();
        radius = context.selector().rankEntities(x, y, radius);
        boolean complete = lists.applySelection(context.selector(), interests.getEntities(x, y), nowMs);
        interests.onSelected();
        selectedMs = nowMs;
        if (interestsChanged || !complete) {
            nextSelectionMs = nowMs + FOLLOW_UP_DELAY_MS;
        } else if (nowMs - areaStartMs < FILL_DURATION_MS) {
            // A random phase spreads the selections of views that were opened together.
            nextSelectionMs = nowMs + context.environment().random().nextLong(Limits.TICK_MS, INTERVAL_MS);
        } else {
            nextSelectionMs = nowMs + INTERVAL_MS;
        }
    }
}
