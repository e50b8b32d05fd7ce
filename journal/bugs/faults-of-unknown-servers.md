# `check --faults` accepted servers that do not exist

## How it showed

The rules tester, a model, suspected it from the code. In a synthetic run, a kill of three such nodes opened an outage, which excuses deadlines, and the run passed.

## Cause

The checker looked only for evidence against a fault among the avatars of its nodes.

## Fix

A fault of a server that no status sample or client has seen voids the run. Without status samples a spare is unknown too, so only an outage is void then.
The first status sample is now taken 1 s before the start, so that a server which is killed at time 0 is known.

## Test

`InjectionTest.voidsOutageOfServersThatDoNotExist`.
