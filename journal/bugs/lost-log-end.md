# A lost end of the log passed for a torn write

**Found by** the storage tester, a model. It flipped one bit in the first header of a node's newest segment, while two other replicas lagged and the two
remaining holders were down. The node logged nothing and voted, five acknowledged grants were lost, and the undamaged nodes halted when they returned.

**Cause.** Recovery took a segment's salt from its first header, and found no frames without it. More generally, only a later frame could reveal a loss. A missing or
truncated newest segment, and any number of damaged frames at its end, looked like one torn write.

**Fix.** Log format 2 records how far the log is fsynced, apart from the frames:

- Two sync marks at the start of each segment, written alternately after each fsync and before any acknowledgement. The next frame's fsync covers the mark.
- An empty `.newest` file, whose name gives the newest segment's number.
- Any intact header proves that all earlier records were fsynced. This also protects segments of format 1.

If the log ends before any of these says, or before a checkpoint's position, all of the node's replicas are deleted and rebuilt. Checkpoint format 2 holds the
shard identifier, since a checkpoint under another name became that shard's replica (a lead of the power tester, a model, which a test confirmed).

| Option | Assessment |
| --- | --- |
| One mark, overwritten in place | A power cut could tear it on all nodes at once, and every replica would be deleted. Not built |
| Marks in a file of their own | Needs a second fsync for each commit. Not built |
| Treat every damaged last frame as a loss | Three torn writes in one power cut would stop a shard for good. Not built |

**Tests.** `FileDamageTest` flips a bit in each field of each frame, in the marks and in a checkpoint, and truncates, zeroes, renames and removes files. It also opens files
that 9569719 wrote. With its offsets adapted to format 1, 29 of its cases kept a damaged replica on that commit. `RestartRuleTest.waitsForHoldersIfThirdHolderLostItsNewestSegment`
and the fault campaign's second mode remove newest segments in a cluster.

**Cost.** Each commit makes two more small `pwrite` calls, and its fsync writes one more block. Each segment needs one more directory fsync, and 8 KiB.
In three alternating runs of 4,000 commits of 6 kB on ext4, on a busy virtual machine with 0.1% CPU steal, the median took 356 to 403 µs before and 402 to 459 µs after.
Earlier builds refuse the new files.

**Power cuts.** A run on a file system that loses and tears unsynced sectors had 20 cuts and 60 torn segments. No replica was taken for damaged, and nothing acknowledged was lost.

**What remains.** After a power cut the last frame's mark may be lost. Corruption of exactly that frame then equals a torn write, and counts as a rolled-back disk.
Until its first write after the upgrade, a log of format 1 has no marks, so a missing or zeroed end goes unnoticed unless a checkpoint lies beyond it.
