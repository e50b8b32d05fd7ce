# `run` passed although a node with a fault had died

## How it showed

The rules tester, a model, killed a node from outside while every clock was skewed. The run was a quotable pass.

## Cause

The injector had one set for "has a fault" and "is expected to be down".

## Fix

`ServerMonitor` knows only the servers that the injector has stopped. It also looks for crashes directly before each planned stop, so a rolling restart no longer revives a crashed node unreported.

## Test

`ServerMonitorTest`, and `RunCommandTest.failsIfNodeWithFaultExits` on real processes.
