# The order of its directories changed the verdict of `check`

## How it showed

The rules tester, a model, gave two shards round trips of 300 and 0 ms. One order passed, and the other failed.

## Cause

The checker took its plan from the first history, and compared only three fields with the others. The first history was also the reference clock.

## Fix

Histories whose plans differ in anything but their shard are an error that names the field. The checker sorts them by shard.

## Test

`HistoryFileTest.refusesHistoriesWithDifferentRoundTrips` and `ReportTest.reportDoesNotDependOnOrderOfHistories`.

## Cost

Load machines at different distances must agree on one `--round-trip-ms`.
