package dev.throng.world.home;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.agrona.collections.Long2ObjectHashMap;

/** When each pending login or decision needs its next step if no event causes one. A tick visits only those that are due. */
final class StepTimers {
    private record Timer(long key, long dueNs, long sequence) {}

    /** It also has the timers that earlier ones have replaced. */
    private final PriorityQueue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::dueNs).thenComparingLong(Timer::sequence));

    private final Long2ObjectHashMap<Timer> timersByKey = new Long2ObjectHashMap<>();
    private long timerCount;

    /** Makes {@code key} due at {@code dueNs}, unless it is due earlier. Nothing cancels a timer, so a step must tolerate an early call. */
    void scheduleStep(long key, long dueNs) {
        Timer known = timersByKey.get(key);
        if (known == null || dueNs < known.dueNs) {
            var timer = new Timer(key, dueNs, timerCount++);
            timersByKey.put(key, timer);
            timers.add(timer);
        }
    }

    /** Removes and returns the keys that are due at {@code nowNs}, earliest first. */
    List<Long> takeDueKeys(long nowNs) {
        List<Long> keys = new ArrayList<>();
        while (!timers.isEmpty() && timers.element().dueNs <= nowNs) {
            Timer timer = timers.remove();
            if (timer.equals(timersByKey.get(timer.key))) {
                timersByKey.remove(timer.key);
                keys.add(timer.key);
            }
        }
        return keys;
    }
}
