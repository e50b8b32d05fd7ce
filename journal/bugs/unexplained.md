# Observations without a known cause or a test

## Seen in runs

- Once each: a P2 finding, a roster 6 s late, two owners of a group, 24 ms of skew, a node that was avoided as slow for over 6 minutes, and resets at a join after a node's pause and after a 2 s pause of both gateways.
- On servers that were almost 90% busy with a constant crowd, the p99 once rose from 150 ms to 3 s, for an unknown reason ([figures](../benchmark-history.md#a-steady-field-during-the-work-on-040)).
- Of 1,000 simulated seeds at 97473880, five more missed a deadline for unknown causes: recoveries of 505 to 603 ms (`ROAMING` 1400009, 1400117 and 1400405), and windows of 115 ms after a fault (`RECOVERY` 1400188, `ROAMING` 1400393).

The [release check](../independent-check.md#the-final-check-at-085f9a86) had a window of 117 ms with an online backup and a kill, and 0.18% of stale marks in a rehearsal. Both runs had 7 or 8 CPUs.

## From reading the code

- An embedded ZooKeeper member that restarts and is elected can replay a registry write that was never committed.
