# A growing bucket made the spill file grow without a bound

**Found by** the operations tester, a model.

**Symptom.** Twelve callers granted items to one offline avatar. Its row had 0.45 MiB, and the spill file of each of five nodes had 486 MiB, above the documented bound. `du` does not show that file, and a full disk halts a node.

**Cause.** `SpillFile` reused an extent only for a blob of the same number of blocks. Each grant rewrites the avatar's bucket, and a bucket that grows never has an earlier size again.

**Fix.** A blob has a list of blocks, and any free block serves any blob. Coarser size classes would still strand one collection's worth of extents in each class, and joining free extents fails where small live blobs lie between them.

**Test.** `SpillFileTest.growingBlobReusesBlocksOfItsSmallerVersions`, which fails without the fix. With it, the tester's script ended at 79 to 129 MiB for 61,799 items.

**Cost.** One read or write for each 4 KiB instead of each bucket, and an array of block indexes in each handle. The file is never read after a restart, so no format changed.
