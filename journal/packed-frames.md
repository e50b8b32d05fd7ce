# Packed view frames

With byte-aligned entries (format 1), a dense dancing view took 192 kbit/s of a budget of 200, fast crowds exceeded it, and 99.8% of the
dancers' frames were over 1,150 bytes, too large for one datagram with its header. Format 2 packs bits. It saves 18 to 46% of the bytes and
costs about 3 µs per session-tick at the gateway. We chose it because format 1 cannot meet the budget. Format 1 is in
`experiments/byte-aligned-views/`.

All times are thread CPU time on a shared 32-core Xeon virtual machine with a load average of 30 to 70, where format 1 ran 1.2 to 1.7 times
slower than on a quiet one. Bytes do not depend on the load.

## Where the bytes were

Bytes per tick of full views, format 1 → format 2. "Bots" are 2,400 simulated bots at 0.67 per m² in four regions, who dance or wander within
10 m. `ViewBenchmark` has 30 m regions and adds white noise to every step, ±8 cm on each axis and a random heading: 20 bits that no code removes.

| Crowd | First tier | Second tier | `ENTER` | `PROMOTE` | Frames, kbit/s | Report's kbit/s, all messages |
| --- | --- | --- | --- | --- | --- | --- |
| Bots, dance | 482 → 273 | 705 → 573 | 5 → 3 | 3 → 2 | 192 → 137 | 198 → 142 |
| Bots, 1.4 m/s | 366 → 153 | 600 → 362 | 31 → 18 | 13 → 6 | 163 → 88 | 169 → 93 |
| Bots, 5 m/s | 370 → 171 | 634 → 458 | 98 → 55 | 43 → 18 | 187 → 115 | 194 → 121 |
| Bots, 12 m/s | | | | | 221 → 148 | 229 → 154 |
| Bots, 24 m/s | | | | | 251 → 172 | 256 → 177 |
| `ViewBenchmark`, dance | 482 → 417 | 715 → 560 | 6 → 4 | 2 → 1 | 195 → 159 | |
| `ViewBenchmark`, 1.4 m/s | 482 → 417 | 737 → 580 | 51 → 30 | 16 → 8 | 209 → 168 | |
| `ViewBenchmark`, 5 m/s | 494 → 426 | 811 → 659 | 178 → 103 | 54 → 28 | 253 → 200 | |

Of the dancing bots' frames, 0.1% now exceed 1,150 bytes, and of the walkers' 0.5%. From 5 m/s it is 7%, as many as carry a selection.
Noisy motion above 5 m/s would still exceed the budget (extrapolated from the last row).

## The format

The mirror encodes an entry once and views copy it, although each view holds its own version of the entity. So an entry carries the low bits
of values, not differences, and a 6-bit header gives the widths.

- **Steps** are predicted from the previous step and turn. Constant velocity costs 6 to 12 bits at any speed. Nothing assumes a period.
- **Samples** are as wide as the path of the last 11 to 15 steps needs. The view adds the version gap, which is one bit when it is 8.
- **Snapshots** omit the group, role, item and custom state when the row shows that they did not change, take their position from the frame's
  previous one, and name each owner once per frame. An `ENTER` fell from 22 to 13 bytes, and a `PROMOTE` from 21 to 9.

Not built:

- An exact difference over 8 versions. It is a few bits shorter, but serves no view whose gap is 7 or 9.
- A bounding box instead of the path length. It would save an estimated 3 bits per sample, only for oscillation, and needs four more `long`s.
- Differences that each view computes from its own copy of the pose. Frames would be smaller and the mirror cheaper, and views dearer. With
  60,000 entities and 1,400 views a sample is copied only 2.7 times, so this is the next design to measure.

## The cost

`ViewBenchmark` with 2,400 views and ZGC, 993a8ff and 14603ea alternately, the range of three runs each. Times are µs per session-tick.

| | Dancing, format 1 | Format 2 | 1.4 m/s, format 1 | Format 2 |
| --- | --- | --- | --- | --- |
| Mirror, ns per update | 41–44 | 74–77 | 55–56 | 87–89 |
| Mirror and index | 1.3–1.4 | 2.1–2.3 | 1.7 | 2.5 |
| Views | 7.9–8.0 | 9.7–10.2 | 9.9–10.1 | 11.8–12.3 |
| Views, one frame in three ticks | 14.3–18.4 | 9.3–10.5 | 17.6–19.5 | 12.5–13.6 |
| Views, first second after a resume | 31–37 | 39–41 | 30–33 | 35–38 |
| `FrameEncoder`, ns per entity | 110–122 | 77–81 | 115–121 | 81–85 |
| Decoder and listener | 8.8–9.2 | 16.0–17.0 | 15.4–15.8 | 22.2–22.6 |

The goals of 25 ns per update and 6 µs per session-tick are missed, by more than before. The last row includes `UpdateBatch`, which was added
between the two commits: the benchmark's listener reads every field of every update through it, and reporting takes 45% of the time. Without
it, and with the parallel collector, format 2 added 1.4 to 1.6 µs to the decoder.

Each change by itself, at 1.4 m/s with the parallel collector, from single runs side by side. Differences under 10% are noise.

| Change | Gain | Cost |
| --- | --- | --- |
| First version of format 2 | The bytes above | Mirror 48 → 112 ns, views 9.0 → 12.9 µs |
| Headers from tables, not from counted widths | Mirror 112 → 95 ns; 37 → 24 ns with a warm cache, against 11 for format 1 | 20 KB of tables |
| The mirror prefetches both ends of a row | About 98 → 78 ns, in separate runs | |
| The row keeps its last three steps | A late view costs 1.0 to 1.1 times a punctual one, not 1.8 to 2.3 | 16 bytes per row |
| `FrameEncoder` predicts the slot from the previous tick's order | 110 → 75 ns. The benchmark's order is more regular than real inputs' | 12 bytes per slot |
| Heads and samples lie apart from the other fields | Views 13.6 → 12.3 µs | Mirror 86 → 102 ns, which is 0.4 µs |
| Views collect fields and then pack them | None measurable; kept | |
| Views prefetch their lists' rows, and regions their observers | None; removed | |
| Transparent huge pages | Views 12.3 → 12.0 µs, which is noise | |

Wrong guesses: we expected packing to add 10 ns to an update. It compiles to 300 instructions, and the first version added 60 ns. We also
expected a row of one cache line to be free, but it doubled the memory that views scan, to twice a core's L2 cache.

The code uses `Long.compress` and `Long.expand`, which are single instructions on this x86-64 machine. It was not timed on ARM.
