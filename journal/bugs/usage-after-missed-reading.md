# One failed read of `/proc` printed "steal 3016%"

## How it showed

The rules tester, a model, left a bot process without file descriptors for 2.5 s.

## Cause

`Telemetry.minus` took a figure that the earlier reading lacked as 0, so the next interval got the total since boot. The first scrape of the usage gauges did the same with the machine's figures.

## Fix

An interval has only the figures of both readings, and the first scrape has only those of the process.

## Test

`TelemetryLogTest.omitsUsageThatPreviousReadingLacks`.
