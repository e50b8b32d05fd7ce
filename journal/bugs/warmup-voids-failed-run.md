# Late bots in the warm-up made a failed run void

**Found by** an independent review of the checker's changes, by a model.

**Cause.** Since deadlines are judged in the warm-up, late inputs there count if it has a violation. That also made a run void which missed a deadline later, with punctual bots. 0.2.0 failed such a run.

**Fix.** They count only if the rest of the run has no violation and meets the latency goal.

**Test.** `ExcusesTest.botsThatLagInWarmupDoNotVoidLaterViolation`.

**Cost.** None known. A wait that starts in the warm-up and ends after it belongs to the warm-up.
