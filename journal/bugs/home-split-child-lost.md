# A home shard whose child was lost never split again

**Found by** the developer of [home splits](../home-splits.md), a model, by reading.

**Cause.** The copy waited for the child's acknowledgements without a limit. A step without rows awaited none, so the fence could also give the range to a lost child.

**Fix.** The leader takes no step while the child is unavailable, and after 60 s commits `AbortSplit`. Before the fence the parent owns every row, so it only
drops its changed rows and its messages to the child. From world format 4 on, candidates are kept until the fence, so that no identifier is defined twice.
One that has been sent rows is never used again.

A lost child then stayed listed as unavailable, which kept the cluster unhealthy and blocked every decommission. `ShardAvailability` now omits an added home shard that no advertisement names as the owner of a range.

**Test.** `HomeSplitAbortTest`, which failed before.

**Cost.** An abandoned child keeps its rows. A copy that format 3 started has no list of candidates, so it cannot be aborted
(`HomeSplitTest.abortEndsCopyOfEarlierFormatToLostChild`, an expected failure). Aborting it anyway was rejected: the next candidate could reuse the identifier of a forgotten one, which would give one shard two memberships.

**Return of the child.** A reviewer, a model, doubted that a child may return after the abort. It stays idle, and the next candidate gets the range (`childThatReturnsAfterAbortReceivesNoRange`).
