# `run` passed although a killed node never returned

## How it showed

The rules tester, a model, suspected it from the code.

## Cause

At the end of the run the injector interrupted its wait for a restarted node, and discarded the error.

## Fix

The run waits for such nodes after the bots have finished, and fails if one exits or is not ready in 3 minutes. It does not wait while more than two other nodes are stopped or isolated.

## Test

`ServerMonitorTest.listsRestartedServerUntilItIsReady` covers the bookkeeping. No test has a real node that never becomes ready.

## Cost

A run can end later.
