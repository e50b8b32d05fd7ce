# TypeScript: a listener that was added in a callback got the same event without end

## How it showed

The web tester, a model, wrote a one-shot listener that adds its successor, and got 1,000 results for one action.

## Cause

The client iterated its live set of listeners.

## Fix

It iterates a copy, and skips listeners that have been removed meanwhile.

## Test

"a listener that is added in a callback does not get the current event" in `session.test.ts`, and the tester's script.
