# Findings of the models and the simulator

## Problem

A race that happens once in a million handoffs happens every 17 minutes at the customer's load. The Spin models check the
design exhaustively at small sizes, and the simulator runs the code under seeded faults. A seed replays only at the commit
where it was found.

## Bugs found

| Found by | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| `restart.pml`, then reproduced in `RestartRuleTest` | **A shard forked** | A paused leader held the acknowledgement of a replica that was then rolled back and joined a recovery election. Protocol time omits stalls, so the leader resumed and committed with one more copy. It takes a pause, a rollback, a cut link and two restarts, which is beyond the contract's bound | A leader resigns after 4 s of its own stalls. A first limit of 1 s caused elections after a stall of the whole machine |

## Wrong guesses

- The first restart model passed the rule "every responder must vote", which replication's own fault campaign then broke.
  The model let a candidate hear every replica that had not failed, but the candidate itself can be the one that is cut
  off. With that allowed, the model finds the same loss (`BUG_NO_WITNESS`).
- Choosing the responders among all 32 subsets, with a separate step for each silent replica, did not finish in 60 s.
  Choosing them only at the election, and using the followers' symmetry, gives 1.9 million states.
