# Pending rules calls held an avatar's inputs

## How it showed

The tester of the [rules' child JVMs](rules-outcome-in-log.md), a model, saw a bystander's movement stop for 6 to 12 s behind one player's hanging calls.
Behind 16 such players its session ended as `EXPIRED`. A burst of 60 trivial custom actions was acknowledged after 750 ms.

## Cause

Inputs waited behind eight pending calls, although a session may have 64 actions unresolved, and waiting inputs do not reset the idle timer.
One call of 200 ms, such as one that ran a static initializer, put its avatar in the offenders' queue for 10 minutes.

## Fix

An avatar holds 128 pending calls: those of a session and of the one that it replaced. Throttling starts at 5 s of slow calls in all, and the throttled avatar with the least such time goes first.

## Tests

`CustomActionTest.hangingCallHoldsNoInputWithinTheClientLimitAndExpiresNoSession` and `RulesSchedulerTest`.

Open: the first hanging calls of two avatars occupy both processes, and delay others' results (`RulesSchedulerTest`, an expected failure).

## Cost

A handoff can carry 128 calls, each with its payload and the actor's item identifiers.
Inputs still wait beyond 128 calls, and the session then expires if none completes for 60 s. That takes a client that exceeds its limit, or three sessions in a row whose calls are all pending.
