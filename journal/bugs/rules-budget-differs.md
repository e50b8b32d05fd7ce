# The rules' budget made pure rules non-deterministic

## How it showed

The tester of the rules' fixes, a model, found two ways. With `Arrays.parallelSetAll`, one payload was accepted or rejected at random,
and 33 acknowledged actions were 50 after a restart. With lookups of records that hold enums in a `Set.of`, replicas disagreed on
payloads near the step limit. Neither happened before the budget.

## Cause

Code on a pool thread had no budget and failed, but only if the caller did not happen to run it. The number of calls to `equals`
depends on identity hashes, and each was charged.

## Fix

The parallel methods of `Arrays` run sequentially, and other ways onto a pool reject the action on every replica. `equals`, `hashCode`
and `values` have their own limit of four times the steps, so a loop reaches the ordinary limit first. Setting the enums' cached hashes
through `Unsafe` was rejected by reasoning: it covers no other object.

A lazily filled cache still cost steps in different calls on different replicas, until [outcomes travelled in the log](rules-outcome-in-log.md).

## Test

`RulesBudgetTest.parallelMethodsRunOnTheCallingThread` and `hashCollisionsDoNotMoveTheStepLimit`.
