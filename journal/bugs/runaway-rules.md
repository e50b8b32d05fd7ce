# Rules that loop or exhaust the heap stopped all five replicas

## How it showed

It was a documented limit. The rules tester, a model, reproduced it: after one action that loops, a player 80 km away stopped too, and
no login worked after a restart.

## Cause

The action is committed before any replica runs it, and nothing bounded the call.

## Fix

The [instrumentation](rules-stack-overflow.md) also counts instructions and allocations. The JDK's code is not instrumented, so a
call into it is charged from outside: by the sizes of its operands and result, by its count argument before it allocates, by each
stream element, and by each character that a regular expression reads.

That left one JDK call whose work far exceeds those sizes, such as `hashCode` of a list that contains another twice at each of 60
levels, and a JDK method that is reached by reflection or a method reference. Options that were rejected by reasoning: an allow list of
JDK methods refuses nearly every bundled library; renamed copies of `java.util` cannot be passed to `String` or to the rules' own
interface; a timeout gives different results on different replicas, and the JVM cannot stop the thread. Running the rules on the leader
only, in a child process, [closed it](rules-outcome-in-log.md).

## Test

`RulesBudgetTest.rejectsUnboundedWorkAndRunsTheNextCall`, with 31 kinds of unbounded work. The tester's script passes on real nodes,
for the loop and for the heap.
