# A stack overflow in the rules counted as a result

## How it showed

The rules tester, a model, ran a recursive flood fill, which is a pure function. One payload was rejected and 0.4 s later accepted, all
followers diverged, and a restart turned an acknowledged score of 186,700 into 26,900.

## Cause

`Actions` took a `StackOverflowError` for the rules' verdict. The depth that fits depends on how far the JIT has compiled the method.

## Fix

A node instruments the jar with the JDK's class file API when it loads it. Each method counts its frame from the class file's own
figures, and a call ends at 250,000 slots. The rules' thread has a stack of 128 MiB, so the count always ends first. Entries of world
formats 2 and 3 run uninstrumented on a thread with the default stack, as they did. For such an entry near the old limit no right
result exists.

| Option | Outcome |
| --- | --- |
| Rethrow the error | Rejected by reasoning: one action would halt the region's nodes at every start |
| The leader's outcome travels in the log | Rejected by reasoning at first, and [built later](rules-outcome-in-log.md). It would also cure non-deterministic rules, but the result needs state that exists only once the entry is applied, so it would come a tick after the acknowledgement, and be pending across handoffs. A loop would still need a child process and a timeout, which rejects valid actions on a starved machine |
| A depth that fits the default stack | Rejected by reasoning: a few hundred levels, so that jars that work today would break |
| Counted steps and stack | Built |

A static initializer has its own budget, since replicas reach it in different calls. The check before each exception handler stands
outside the method's try blocks, because javac lets a `finally` block cover its own handler, where a rethrow would loop. A first
version reported `IllegalMonitorStateException` for a loop inside `synchronized`, since the skipped handler releases the monitor.

Cost: a call of over 5,000,000 steps or about 10,000 levels, which could succeed before, is rejected.

## Test

`RulesBudgetTest.recursionEndsAtOneDepthWhetherInterpretedOrCompiled`, and
`RulesLoaderTest.earlierFormatsHaveNoBudgetAndTheDefaultStack`. The tester's script passes on real nodes: side 110 is always accepted
and 120 always rejected.
