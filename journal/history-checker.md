# Checking 28 million updates a second

## Problem

A client in a dense crowd gets about 3,800 entity updates a second. For 7,000 clients that is 27 million a second, or 11
billion in a 420 s run. The checker must judge them from the clients' side, on many machines whose clocks disagree.

## Options

| Option | Size for 7,000 avatars and 420 s | Outcome |
| --- | --- | --- |
| Write every update, check offline | about 90 GB at 8 bytes each (estimate) | Rejected: the bots would be measuring their own disks |
| Write every input and own version, and all updates of a few observers | about 1 GB (estimate) | Rejected: about 14 observers at a time give a p99 of 14 sockets, not of the crowd |
| Check inline; write findings, positions and samples | 59 MB measured for 120 s without actions, so about 200 MB (extrapolated) | Chosen |

## Decisions

- **Inline checks do not know the faults.** Faults are injected by another process. A bot therefore writes a missed
  deadline as a fact, and the offline checker decides whether a fault excuses it. Only violations that nothing excuses are
  decided inline.
- **Latency needs a join that the protocol does not offer.** An observer sees versions, and only the subject's own client
  learns which input a version includes, possibly later and on another thread. A probe object passes from the observer to
  the subject and collects both halves. Sampling versions was rejected: after a stall one version holds many inputs, so the
  slow ones would be undercounted. One probe at a time per observer was rejected for the same reason.
- **Staleness needs a reference.** A silent avatar is not stale if it did not change. The proof that a newer version existed
  is that the avatar's own client had it. This misses a delay that the subject and all observers share, which the input
  delay shows instead.
- **A fork ends in a change of owner.** Comparing 1 version in 16 would miss most short forks. Each observer keeps the
  fingerprint of its previous version and compares it whenever the owner changes; a test finds a one-version fork this way.
- **Required observers come from positions sampled at 4 Hz.** Bounding boxes per second would be rigorous, but a crowd that
  sways at 6 m/s has boxes wider than the 7 m radius of the first tier, so nobody would be required. Point samples with a
  margin that grows with speed keep the rule useful.
- **Item conservation only counts.** Following each item through time would need an order between processes. Final
  inventories, plus accepted drops, less accepted pickups, need none.
- **Recovery is judged per set of simultaneous faults.** One p99 over a whole run would let a harmless `clockSkew` fault,
  which hits thousands of avatars, dilute a slow failover.

## Measurements

A synthetic driver fed 7,000 recorders a perfect view of 101 first-tier and 900 second-tier avatars from one thread, on a
shared 32-core AMD EPYC virtual machine. Each figure is a single run.

| What | Result |
| --- | --- |
| Driver and recorder together | 96 to 109 ns per update. About half of the profile is the cache miss on the entity itself, which a decoder has already paid |
| Scanning the first tier at the start of each frame instead of every 200 ms | 103 to 95 ns, although it checks four times as often: the loop's independent loads overlap their cache misses |
| Transparent huge pages | No gain |
| Offline check of 120 s in a 300 MB heap | 13.3 s, under a profiler |
| The same with coordinates stored in index order, and neighbour radii computed on demand | 7.8 s |

The guess of a few nanoseconds per update was wrong. The arithmetic is that cheap, but 7 million observer and entity pairs
fit in no cache. That is why large runs follow only 1 second-tier pair in 8.

## Histories of 70,000 avatars

By record sizes, the first format needed about 155 bytes per bot-second with 18 processes, or 4.5 GB for `field.json`. Over
half was the comparison of versions between processes, since about 12 processes see each avatar.

| Evidence | Before, bytes (calculated) | Now, bytes (1,265 real bots in 3 processes) | At 70,000 for 420 s (extrapolated) |
| --- | --- | --- | --- |
| One second of one bot | 43 | 8.8, of which positions 5.4; 5.3 in a run without overload | 160 to 260 MB |
| One sampled version in one process | 17 | 1.7 | 190 MB |
| One version at a change of owner | 17 | 9.6 | 115 MB |
| Actions, per bot-second | 5 | 3.1 | 90 MB |
| One voice sample | 20 | 3.5 | 35 MB |
| Latency samples, views, objects and routes | | | 70 MB |

That is 650 to 750 MB, against a goal of a few hundred. The rest would need weaker sampling.

- Positions are stored by column as differences from the previous second. Their noise is which version a client had at the
  sampling instant. Rounding them was rejected, because the view rules would need a wider margin.
- Sampled versions keep the exact owner and 8 bits of digest. Another 1 version in 4,096 is written in full, which aligns
  the clocks and more than makes up for the 1 collision in 256.
- A checksum over 16 sightings, verified against the avatars' own clients, would save about 90 MB more. It was not built: a
  version that its own client missed in a reset would leave its whole group unverified.

`./throng check` on histories from `LargeHistoryGenerator`, on 6 cores, one run each under a profiler:

| Run | Time | Live heap | Resident | For 420 s (extrapolated) |
| --- | --- | --- | --- | --- |
| 70,000 avatars, 140 s | 45 s | 1.2 GB | 4.3 GB | 2 minutes |
| 460,000 avatars, 30 s | 91 s | 3.4 GB | 5.4 GB | 21 minutes; 8 GB once two minutes of actions are held |

The generated histories have no handoffs, trades, crowd summaries or faults, so real ones will take somewhat longer.

## Checking in parallel

The first real run of 70,005 avatars, 130 s long, took 102 s to check on one core of eight. A profile of 40 generated seconds had no single cause: views 37%,
decoding 10%, and 8% each for learning, load totals and groups.

| Option | Outcome |
| --- | --- |
| Divide the run by time | Rejected: items, sessions and faults carry state through the whole run |
| One copy of the run's facts per thread | Rejected: exact, but memory and learning multiply by the threads |
| Learn 50 ms of records, then run all checks on a batch concurrently; views, summaries, groups and items are parallel inside their checks | Chosen |

The lookahead is now 5 to 5.05 s instead of 5 s. Findings arrive in any order, so their sample is a function of their set.
With a radix selection instead of a sort for neighbour ranks, fewer streams and the parallel collector, the main thread has 305 profile samples instead of 1,473.
Elapsed time fell from 42 to 16 s, in single runs on a machine with two to three runnable threads per core, so only the samples are comparable.
Learning is still sequential, and is bound by cache misses on each avatar's logins.

## 459,000 avatars

A real history of 1,370 dancers was copied 306 times into 102 histories of 48 s, which gives 420,000 avatars of a planned 459,000. Each history got generated version batches
of 321,000 entities, since a process sees most of them. Its view samples were twice as large as such a run's, and all of its avatars stood in dense crowds.

**On five shared cores the check did not finish within 135 s**, so 420 s of such a run would take over 20 minutes (extrapolated). One thread compared all batches, in one hash table.
`SightingCheck` now divides the entities into concurrent partitions. One run each, both stopped at 135 s:

| | Before | After |
| --- | --- | --- |
| Cores in use | 2.0 | 2.8 |
| Comparing versions, CPU seconds | 60 | 34 |
| Views and crowd summaries, CPU seconds; their code is the same, so this shows the progress | 68 | 168 |
| Heap after the last young collection | 7.4 GB | 4.1 GB |

Views and crowd summaries are now the largest parts. Both are already parallel.

## The full size in three minutes

The first full-size check took 11 minutes and 23 GB. Its 5.5 GB of histories had 150 million activities, 53 million voice samples, 447 million compared versions and 587,000 views.
Every activity passed through one priority queue and one learning thread, and then through the type switch of each of 20 checks.

Less is recorded now. A tenth of the bots sample views and other avatars' versions, processes are divided by area and so share fewer entities, and voice is sampled about 46 times less at that size.
The generator follows those rates; their gains were not measured apart. The table has its histories of 460,000 avatars, on a shared Xeon virtual machine, with one run each.

| Checker | History | CPUs | Time | CPU time |
| --- | --- | --- | --- | --- |
| Before | 30 s | 4 | 55 s | 138 s |
| Activities stay in their batches, which are decoded and learnt concurrently by history; positions in one array | 30 s | 4 | 29 s | 84 s |
| Also an array instead of a hash table of avatars, and each avatar's latest owner in a field | 330 s | 8 | 164 s | 702 s |

The last run had a heap of 7 GB, of which 3.9 GB were live, and spent 53 s in collections. Spatial indexes have been freed after 5 s since then, which should save 0.3 GB.
The 23 GB probably overstate the earlier need, since the heap may grow to 75% of the machine's memory. The largest remaining part of the live data should be two minutes of pushes and trades.
Generated histories have no handoffs, trades, faults or status samples.

The heap is now capped at 8 GB. A real history of 460,000 avatars and 329 s (1.8 GB, 470,000 findings) took 147 s and 20 GB without a cap, and 185 s with 7 GB, of which up to 3.8 were live; both on 8 CPUs.
A generated one of 420 s took 393 s and 15 CPU-minutes on three shared CPUs with 8 GB, with 23 full collections. Each is one run.
