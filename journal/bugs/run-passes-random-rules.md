# `run --rules` passed rules that return random bytes

## How it showed

The rules tester, a model, ran such a jar. The verdict was `pass`, and `unchecked` was empty.

## Cause

Bots send no custom action, so `applyAction` never runs.

## Fix

The run records the gap in its history, and the report names P1 in `unchecked`. Bots still send no custom action, and `bots` does not know whether a remote cluster has rules.

## Test

`CoverageTest.namesGapThatHistoryRecords`, and `RunCommandTest` for the option.
