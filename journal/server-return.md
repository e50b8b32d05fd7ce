# A server's return

## Problem

At e85291da, `./throng run scenarios/zone-loss.json --nodes 12 --gateways 6 --zones 3 --scale 0.1 --node-capacity 1400` **failed** on one machine, without steal. It recovered from the zone's loss in 534 ms, but the zone's return gave a window of 430 ms and inputs of 753 ms.
Single runs had shown 113 to 980 ms when one node returned. The candidates were the starting JVMs' CPU time, snapshots and catching up, and leaderships and sessions that go back to cold JVMs.

## Separating them

`zone-return.json` in [benchmarks/overload](../benchmarks/overload) has the same populations in 95 s. At scale 0.045 it has 3,150 avatars on 9 nodes and 3 gateways. A zone is killed at second 32, its replicas are replaced, and it starts again at second 60.
`isolate_restarts.py` moves the restarted processes to other CPUs, which removes only the first candidate. Five runs of each, at e85291da and with a first draft of [starved-nodes.md](starved-nodes.md), shared an otherwise idle machine of 32 CPUs. The figures are the worst second's from the restart on.

| The restarted servers | p99, ms | Longest input, ms | Commit p99, ms | Gateways' build p99, ms |
| --- | --- | --- | --- | --- |
| Share the servers' 8 CPUs | 877, 548, 793, 964, 782 | 1,154, 742, 941, 1,199, 978 | 54 to 75 | 394 to 757 |
| Have 4 CPUs of their own; the others have 5 | 102, 187, 102, 105, 101 | 125, 233, 188, 149, 131 | 11 to 19 | 32 to 153 |

All of these runs were void, since the bots fell behind at some time. The second row's also missed deadlines before the return, on their five CPUs.

**The cause is the start's CPU time.** The delay begins 2 s after the processes do, and ends within about 4 s of the last one's start of service, which took 8 to 14 s. Linux shares a CPU among threads, and a [warm-up](warm-up.md) has dozens,
so the surviving gateways' session threads lose most. Catching up and the first moves back did not show in any run, once the starts were over. The earlier single observations also had shared CPUs, and were not repeated.

Between machines, the [zone's return](full-size/attempts.md#faults-between-machines-at-1095106f) raised the p99 from about 100 ms to at most 157 ms in single seconds.

## Options

| Option | Result |
| --- | --- |
| The warm-up's threads at a low priority | Not built. Thread pools that start during it would keep that priority, and on a busy machine the start would take minutes |
| A low priority until the server serves | Not built. A process without privileges cannot raise it again |
| Each local server in a session of its own (`setsid`), so that Linux shares the CPUs by process | With a restart after 6 s, the worst second had a p99 of 390 and 506 ms, against 505 ms without. Not kept |
| **CPUs of its own for each server** | The remedy, as the table shows. The one-machine run above has not passed, and was not repeated |
