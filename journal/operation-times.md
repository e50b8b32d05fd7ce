# Times of the operations besides movement

## Problem

The main number says nothing about how long a player waits to log in, to see the crowd after a teleport, or to return
after a reconnect. The report had the servers' answers, but not the time until the client can draw the crowd.

## Measurements

`field.json` compressed to 75 s, on 12 cores of a shared AMD EPYC virtual machine, one run per size, with the nodes limited to
the C1 compiler. Both runs passed. Times are milliseconds, as p50 / p99, and include the warm-up.

| | 215 avatars, 5 nodes | 1,685 avatars, 7 nodes |
| --- | --- | --- |
| Login, with the connection | 80 / 331 | 72 / 155 |
| Login to a complete view | 80 / 331 | 70 / 873 (sampled) |
| Teleport | 131 / 158 | 140 / 251 |
| Teleport to a complete view | 177 / 223 | 199 / 274 (sampled) |
| Trade step, p99 | 108 | 123 |
| Reconnect | 52 (one sample) | 14 / 68 (14 samples) |
| p99 in a handoff, and overall | 84 and 59 | 103 and 72 |
| `./throng check` | 3.7 s | 7.1 s |

`./throng cluster up` took 8.1 s for 5 nodes and 13.4 s for 24 on the same cores. [history-checker.md](history-checker.md) has
the checker at larger sizes. A handoff adds 25 to 31 ms at p99, within the goal of one tick.

## What a complete view is

Only the checker knows who should be in a view, so a sampled bot records how its view grew, and the checker finds when it
held 95% of the nearest 1,000 within 100 m.

The first version counted every avatar near the bot during the 4 s after its arrival, and reported 1,669 ms for logins and
660 ms for teleports in the larger run. In a growing crowd that measured the arrival of other people. Only avatars that
were there first, and stayed, count now.
