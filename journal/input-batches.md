# When input batches leave

## Problem

An input waits for up to a tick plus the lead of its region's last batch, and a tick more if its batch is late. In the full-size runs with seeds 32009 and 32014, 0.7 to 2.3% of the inputs
missed their tick, and the median input reached a field's leader 12 ms before it. A steady link had one batch, so any stall beyond its lead cost all of that batch's inputs a tick.
[node-threads.md](node-threads.md#input-batches) has the earlier design.

A batch that misses the tick costs nothing but its packet, if the next one would have missed it too. A packet is expensive for a field's leader, which has 150 links with about 10 inputs each.
A town's link has about 400, so the number of batches should depend on their size.

## Changes

| Change | Reason |
| --- | --- |
| **An early and a late batch**, each only with 24 inputs or more | The early one leaves only young inputs to an unforeseen stall. The late one takes the last inputs at the median delay instead of the 94th percentile |
| **Only a tick's last batch is measured** | An early batch leaves during the previous tick's frames. Its delay had counted as the link's, which lengthened the last lead too. This was found by reading |
| **The last possible moment comes from the I/O threads** | It had come from the subscription's renewals, which wait for the mirror's thread and the world thread. That wait was a further lead that nothing measured |
| The largest batch leaves first, and safe leads are multiples of 5 ms | Packets leave one after the other, and each distinct time is a wake-up. Not measured |

[`StallModel`](../experiments/input-batches/README.md) simulates 1,200 avatars on three gateways, with 1 ms between servers plus an exponential jitter, and with stalls of every server. Each cell is one run of seed 1.

| Mean jitter in ms; stalls a second; their mean in ms | Before: p50; p99 | Early and late batches | And the last batch's delay | And the I/O threads' transit |
| --- | --- | --- | --- | --- |
| 0.3; 0.3; 8 | 34.7; 59.1 | 34.6; 58.9 | 34.6; 59.0 | 34.4; 58.8 |
| 1.5; 0.3; 8 | 41.2; 67.7 | 39.4; 65.9 | 39.1; 66.0 | 38.8; 65.8 |
| 0.3; 3; 6 | 35.0; 63.6 | 34.8; 62.7 | 34.7; 62.9 | 34.6; 63.8 |

The gain is about 2 ms on a jittery link, and within the noise on a steady one. The guess had been 3 to 4 ms. The last two changes concern waits for a CPU, which the simulator lacks.
On separate machines, the means of the stages `input`, `transit` and `tickWait` added up to 30.6 to 30.8 ms in three runs before these changes, and to 27.2 in the
[run at 37b38550](full-size/attempts.md#a-tenth-of-the-size-at-37b38550). The clusters differed, and that build also [reads its sockets less often](session-wake-ups.md), which moves an estimated 1 to 2 ms in front of those stages.
The median `tickWait` rose from 5 to 18 ms, since most inputs now wait at the leader instead of the gateway. None of this has run at full size.

## Not built

| Option | Why |
| --- | --- |
| One batch for every small link | It would save an estimated 13% of a gateway's packets, but 3 to 6% of the field's inputs would miss their tick |
| Staggering the field's gateways | A batch's median transit to a field's leader exceeded that to a town's by only 0.7 ms, so their leads already differ |
| A further entry for a batch that is just late | Lateness would create work: a commit and a round of frames |
| A batch renews the subscription | It would save an estimated 9% of the packets, mostly outside the bursts, and change the bound on which stale marks rely |

## The exact rules in 0.4.0

A delay is the jitter that the node reports for a tick's last batch, plus the lateness of a batch that left in the last 10 ms. The leads come from the last 256 delays to that node.

| Batch | Lead | Leaves | Until 64 delays are measured |
| --- | --- | --- | --- |
| Early | 20 ms, or the safe lead if that is longer | With 24 inputs or more | 20 ms |
| Safe | The second longest delay plus 1 ms, at most 25 ms. Before a usual batch it is rounded up to 5 ms | Always | 18 ms |
| Usual | The 94th percentile plus 0.5 ms, at most 10 ms | If that is at least 3 ms after the safe lead | 3 ms |
| Late | The median plus 0.5 ms, at most 10 ms | With 24 inputs or more | 3 ms |

The stage `missedTick` counts the inputs of late batches too, although those lose nothing.
