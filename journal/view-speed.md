# View speed: flat arrays on both sides, and no sharing per tile

## Problem

The goal of 2,400 clients a core leaves about 3 µs per client-tick for views. The gateway took 7 to 9 µs, the client's
decoder 9 to 11, and a resume of 2,400 views about 30. The benchmark's dancers also did not jump, while the bots do: with
z in every entry a client got 198 kbit/s of its 200.

All figures are µs per client-tick in `ViewBenchmark`, with the node's JVM options, on a 32-core machine whose load
average was 30 to 40. Rounds of one build differ by up to 50%, so builds ran side by side, and differences under 15% mean
nothing.

## Result

Median of five rounds, in each of three runs.

| | 927837e | 675a028 |
| --- | --- | --- |
| Mirror | 1.4, 1.7, 1.6 | 1.5, 1.5, 1.9 |
| Select and encode | 5.5, 6.9, 6.9 | 4.8, 4.6, 6.2 |
| Decode | 9.3, 10.8, 10.0 | 7.2, 7.3, 9.3 |
| Select and encode, first second of a mass resume | 31, 62, 29 | 16, 27, 17 |
| kbit/s | 199 | 183 |

The goals of 3 µs at the gateway and 4 µs at the client are missed on this machine. The best single rounds were 3.9 and 5.7.

## Each change

| Change | Gain |
| --- | --- |
| Flat `SlotTable`, selection in three passes instead of five, loops with local cursors, cached entries | Select and encode 5.5 to 6.9, then 4.8 to 5.7 |
| Selection every 750 ms instead of 500 | Within the noise: 4.8, 5.7, 5.6, then 4.8, 4.6, 6.2. It saves a third of the selections |
| Predicting a record's entity from the previous frame, in place of the hash lookup | None measurable |
| Not storing an unchanged `customState` reference | G1's card refinement was 18% of the mirror's samples, and left the profile |
| Sample with z in 6 bytes instead of 7 | 199 to 183 kbit/s |
| Client rows behind a cursor | 8.7 to 11.9, then 7.2 to 11.9: nearly nothing by itself, since the cache misses became 25 ns of accessors per entry |
| Applying a block of 64 entries before reporting it | 6.9 to 10.6 for the original, and 5.7 to 7.7 |
| Pacing second-tier entries, and no new selection while they wait | Ticks 2 to 12 of a mass resume take 17 to 57 ms |
| Sending in spatial order | None, again: 4.6 and 4.1, then 5.1 and 4.2. Not kept |

The wrong guess was that the shared tables miss the cache. If they did, spatial order would help. A plain loop costs 3 to
5 ns per entry here, so what remains is mostly instructions on a busy core, and 1 to 2 µs of misses on the view's own lists.

Opening a view still costs about 150 µs: its cursor, its histories, the replayed versions and the first selection. 2,400 at
once take 350 to 800 ms, which no encoding fixes. Migrations arrive at 800 a second at most, but a failover is not paced,
so in a wave the scheduler serves views younger than 500 ms only when no other view is due.

## Sharing selection and encoding per tile

[experiments/tile-views](../experiments/tile-views) gives all clients of a tile one frame body. Median of five rounds:

| Tile | Select and encode | Entity updates | kbit/s | Decode |
| --- | --- | --- | --- | --- |
| None | 5.0 | 224 | 183 | 7.8 |
| 2.5 m | 2.6 | 287 | 227 | 12.4 |
| 4 m | 1.3 | 329 | 256 | 10.4 |
| 6 m | 0.9 | 390 | 299 | 11.5 |

A 4 m tile reaches the gateway's goal, but every size breaks the 200 kbit/s budget, because a tile's body must hold what
any of its points needs. It would save under 4 µs of the 42 that a real gateway spent per client-tick on the same machine.
Rejected. It becomes the better design if the budget rises to about 260 kbit/s.

## Delay after a repair

A view that waited for a replay sent 15 ms after the answer, like one that waits for a late region. A migration usually
needs a replay, so that delayed a teleporter's acknowledgements. With 2 ms, p99 in a handoff fell from 76 to 62 ms in a
simulated flash mob of 500 avatars (one seed).

## Second-tier cycle

With nine lists, any stall over 150 ms broke the 2 Hz rule, in one of three runs on a quiet machine. Eight lists and slightly
narrower ranks leave 200 ms, and cost 193 kbit/s in place of 183. Avatars that walk and jump at once get 205 in place of 195.
