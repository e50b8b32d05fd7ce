# An aborted `createState` left an empty state for ever

## How it showed

The tester of the [rules' child JVMs](rules-outcome-in-log.md), a model, paused those JVMs for 7 s during a first login. The avatar had an empty state, at later logins too.

## Cause

`Logins` treated an aborted call, which says nothing about the state, like one that threw.

## Fix

The home shard drops such a login. The gateway's next request evaluates `createState` again.

## Tests

`InitialStateRetryTest`.

## Cost

An avatar whose `createState` exceeds a limit at every attempt cannot log in until the jar is corrected.
