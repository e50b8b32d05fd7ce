# Shedding outlasted the overload

## Symptom

In the model of [shedding-budget.md](../shedding-budget.md), written and run by a model, gateways stayed saturated after the cause had ended, and shedding was suspended for 2 minutes.

## Cause

A saturated gateway shed half of its sessions, or all if its cluster thread stalled too. With little room elsewhere that saturated the targets, and the model's cost of a migration lasts.

## Fix, in part

While five or more gateways are late, a saturated one sheds at most 8% a step. The table has the gateways that were saturated 10 s after the cause, for eight seeds.

| Cause | Before | After |
| --- | --- | --- |
| 8 gateways at half their CPU for 3 s | 0, and 4 in one seed | 0, with 508 redirects instead of 2,490 or more |
| 20 for 30 s | 1 to 5 | 0 |
| 4 for 3 s | 0, and 2 in one seed | The same |
| 4 for 30 s | 1 to 6 | 1 to 6 |

Refills can still saturate a few gateways within the next 2 minutes, and a gateway with 48 to 50 ms of work a tick still keeps its sessions.

| Attempt | Result |
| --- | --- |
| A suspension of 5 s | 31 to 37 saturated after 2 minutes, in three of four cases |
| Small steps without a budget | Up to 37, or 55 if all shed at once |
| Small steps always | Does not help a gateway that stalls, which must be emptied like a slow one |
| Shedding from a backlog of 48 ms | Passes the limit of 48 ms, with nine times the later redirects. Rejected, since such shedding caused the migration storm in [slow-gateways.md](../slow-gateways.md) |

## Test

`SessionBalancerTest.sheddingThatSaturatesItsTargetsStops` now allows no saturated gateway after 10 s, where it allowed five. Two tests that are marked as expected failures show what remains.
The test of two slow gateways during a suspension now causes that with 4 late gateways, since 20 no longer do.

## Cost

Five or more saturated gateways are relieved more slowly.
