# `check` passed shards that never ran together

## How it showed

The rules tester, a model, ran two shards of 6 avatars 27 s apart, for 12 s each. The report was a quotable pass with 12 avatars.

## Cause

A history had no start time, and a run was identified by its name, seed and avatar count.

## Fix

Histories of version 3 record their start. Starts further apart than the duration are an error. Over 5 s, by the record or by the versions that shards shared, the run is void.
Requiring `--start-at` was rejected: the contract's command line has none. Bots do not learn the cluster's identifier, so shards that play against two clusters at once are not detected by it.

## Test

`ReportTest`: `refusesShardsThatNeverRanTogether` and the two `voidsRunWhoseShards...` tests.

## Cost

A new history version. Version 2 is still read, with `latency` unchecked if it has several shards.
