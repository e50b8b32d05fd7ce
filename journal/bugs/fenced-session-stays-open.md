# A fenced session stayed open

## Symptom

The input tester, a model, logged in twice while the older client sent only `Ping`. That client kept its view, the private events, the group's chat and voice for over 100 s.

## Cause

A region reports a fence only in answer to an input or an `Attach`, and the gateway did not read `SessionStarted`. It also took the new session's acknowledgements for its own, which cancelled a search for the owner.

## Fix

The gateway closes with 4002 after the frame that has `SessionStarted`. That alone, the suggested fix, misses a client that reads nothing or has no view. So a session that has had no input of its own acknowledged for 1 s
asks the owner, and only progress on its own inputs cancels that search.

## Test

`ConnectionLimitsTest.fencedSession*` covers a client that reads, one that does not, one after a reset, and one that sends `Logout`. All four failed without the fix.

## Cost

A session that sends no inputs costs its region one `Attach` a second.
