# Slow JDK calls in the rules stalled the cluster

## How it showed

The tester of the rules' fixes, a model, sent 20 actions a second that looped over `isProbablePrime`, or indexed a `LinkedList` of
50,000. A player 80 km away waited 17 s and over 20 s.

## Cause

Both cost 16 steps a call. `get` counted as constant time by its name.

## Fix

Indexing a linked list, and changing the front of an array list, cost by the list's size. Primality tests and `modPow` cost 20,000
steps.

Other JDK methods are slower than their charge too. They delay no tick, since [the rules run in child processes](rules-outcome-in-log.md).

## Test

Three cases of `RulesBudgetTest.rejectsUnboundedWorkAndRunsTheNextCall`.
