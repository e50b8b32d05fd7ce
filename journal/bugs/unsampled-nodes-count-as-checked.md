# P7 and P8 counted as checked if one node was sampled

## How it showed

The rules tester, a model, gave `--admin` five addresses, of which four had no listener. The run passed, and `unchecked` named neither promise.

## Cause

The sampler discarded its errors, and one sample of any server satisfied the checker.

## Fix

P1, P7 and P8 are unchecked if an address never answered, or if an owner, a replica or a sampled node has no sample for over 5 s outside its own faults. That is the time that a report covers.

## Test

`CoverageTest`.
