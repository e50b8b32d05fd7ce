# Logins that advance on events

## Problem

A home leader passed over all pending logins and group decisions after each answer, commit and tick. At full size that [collapsed](node-tick-path.md#the-first-version-collapsed-at-full-size) once. With fewer passes, at 7a43578f,
all 460,005 avatars were online after 32 s, but 1,255 logins missed their deadline, and there were 1,800 fallbacks. A fallback discarded the grant of the region that it had asked before.

## Design

| Part | Rule |
| --- | --- |
| Steps | A login or decision advances on its own request, answer, commit, call from the queue, or timer. A tick visits only the timers that are due (`StepTimers`) |
| Grants | The first grant of any region that was asked counts. That replaced the doubling of the fallback's interval |
| Repeats | An admission request is repeated after half of its wait, from 150 to 500 ms. That replaced a rate that depended on the backlog |
| Inbox | A repeat replaces its queued request, and the answer to a challenge overtakes first requests. A poll reads 256, and none while a whole entry awaits its proposal |
| Entries | At most 512 commands instead of 4,096. A full one does not wait for the background window, and a reply waits only for the commands before it |

Standing credit instead of a reservation was not built. One reservation serves a whole group, 5.75 avatars on average, so a home shard makes about 125 a second. They also carry the demand that splits
a region, and show that it has a quorum. Applying entries takes 88% of the home code's time on five replicas, most of it for the rows of parties.

## Method

`LoginBenchmark` runs real world components and replication in virtual time. Each world thread is busy for a multiple of the CPU time that it really took, and stalls for 20 to 200 ms about every 10 s.
A factor of about 5 matches the world threads of cold home leaders at full size. After a third of the run, the requests of 2 s arrive together. There are no gateways or sockets.

```
THRONG_JAVA_OPTIONS=-DcpuTime=true MAIN_CLASS=dev.throng.simulation.crowd.LoginBenchmark simulation/crowd-run 13 1 1500 6 7 2000 SEED
```

The machine was shared, with a load average of 50 to 120, and the cost of a login varied about twofold between runs. Only runs that ran side by side are comparable.

**The version at 7a43578f did not collapse in it.** With 90 nodes, 21 home shards and 15,000 logins a second for 8 s, at a factor of 5 and without the backlog, its p99 was 166 ms. So the benchmark shows behaviour beyond saturation, and does not reproduce the late logins at full size.

## Beyond saturation

One home shard on 13 nodes, for 6 s of logins and 6 s more.

| Logins a second, factor | Version | Admitted | Longest login, s | Fallbacks | Elections |
| --- | --- | --- | --- | --- | --- |
| 1,500, 7 | Passes | all | 6.9 | 4 | 0 |
| | Events, 32 requests a poll | 64% | | 0 | 3 |
| | **Events, 256** | all | 5.7 | 0 | 0 |
| 3,000, 4 | Passes | all | 9.3 | 52 | 8 |
| | Events, 32 | 90% | | 0 | 4 |
| | **Events, 256** | all | 6.6 | 0 | 0 |

Two more seeds of each ran on a quieter machine, which saturated less. Neither version then had a fallback or an election, and **events gained little**:

| Logins a second, factor | Passes: p99; longest, s | Events: p99; longest, s |
| --- | --- | --- |
| 1,500, 7 | 3.2; 3.8 and 4.1; 4.8 | 3.4; 3.9 and 4.2; 5.2 |
| 3,000, 4 | 4.0; 6.8 and 3.4; 5.6 | 4.2; 5.0 and 4.0; 4.8 |

The changes were not measured one by one. `benchmarks/login-burst.json` has 12,000 logins in 12 s for real servers. At 97473880 it ran three times on five nodes and three gateways with 13 CPUs and a warm-up of 20 s, beside other work and with 1 to 5% steal.
**None passed**: two runs were void, and the worst windows had 203 to 247 ms. Every login met its deadline, with a p99 of 503 to 850 ms, and no input took over 415 ms.
At 6a838d82, one run on an idle machine with four gateways and 14 CPUs had no finding, a worst window of 173 ms and a login p99 of 436 ms. It was void too: in its worst second, near the end of the logins, the bots lagged by 101 ms and `build` took 86 ms (p99).

## Wrong guesses

In the first two, the benchmark still repeated each login every 250 ms, without a gateway's backoff.

| Guess | What happened |
| --- | --- |
| Cheap requests need no inbox | The backlog took one cycle of over 300 ms. The next leader got the repeats of all logins, so there were 52 to 55 elections, and a quarter to a half of the logins never ended |
| One queue in the order of arrival | A challenge's answer waited behind the backlog until the challenge had expired, and logins stopped at half |
| 32 requests a poll | Decoding the repeats between two polls left about 50 polls a second for the logins |
