# No critical alert fired when every node was down

## How it showed

The operations tester, a model, killed all five nodes under a real Prometheus. Only five warnings fired.

## Cause

`max()` of no series is empty, and no test evaluated the rules.

## Fix

The expression falls back to 0.

## Test

`deploy/alerts-test.yml`, which `promtool` runs for every alert. It fails with the old expression.
