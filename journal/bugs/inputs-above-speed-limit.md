# Inputs above the speed limit were logged again and again

## Symptom

The sessions tester, a model, kept 64 actions of 256 bytes in flight on each of 600 clients. The traffic between servers rose from 17 to over 200 MB/s, and another player waited 1.1 s.

## Cause

The leader logged every batch unread. The replicas skipped an input beyond the movement budget, the leader proposed it once more, and the gateway then resent its whole window.
Beyond 1 MiB a tick the leader dropped whole batches, with other players' inputs.

## Fix

`InputBacklog` keeps each session's inputs by sequence until the committed state has applied them. An entry gets only those that follow without a gap, fit the budget and are in no entry in flight.
A backlog is served one input per session at a time. The rule by which entries apply has not changed.

Pacing at the gateway was rejected without a run: it knows neither the budget after a resume nor an outage's credit.

## Test

In `AbusiveClientTest`, 20 clients above the limit caused 144 MB of replication traffic in 10 s without the fix. The test allows 6.5 MB, for 4.3 MB of chat. `InputBacklogTest` covers repeats, gaps, handoffs and fairness.

## Cost

The leader decodes each input and looks up its avatar once more, before the proposal. Of an avatar that is still on its way, only the first eight inputs are in the entry that installs it.
