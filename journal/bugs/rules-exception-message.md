# An exception whose getMessage() throws halted the region's nodes

## How it showed

The rules tester, a model, rejected a payload with an exception that formats the bad value and fails on it. Three of five nodes halted,
and again at the next start.

## Cause

`Actions` gave the studio's `Throwable` to the logger, which calls its methods unguarded. An `InternalError` from the rules was
rethrown as a failure of the JVM.

## Fix

`GuardedRules` lets no exception of the studio out. Its replacement formats the original under a budget and a second guard, and only
when it is logged.

## Test

`RulesBudgetTest.exceptionThatCannotDescribeItselfIsStillDescribed`. The tester's script passes on real nodes.
