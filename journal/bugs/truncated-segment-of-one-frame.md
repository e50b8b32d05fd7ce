# A truncated segment of one frame lost that frame unnoticed

**Found by** the storage tester, a model, by reading. A test on files confirmed it.

**Cause.** If the newest segment held one frame, and the mark that covered it was in the second block, truncation to the first block left a valid mark and looked like a torn first write.

**Fix.** The `.newest` file names a segment only after the fsync of its first frame. If that segment has no intact frame, the log's end is lost, and the replicas are rebuilt.

**Test.** One of the two cases of `FileDamageTest.deletesReplicaWhoseNewestSegmentOfOneFrameIsTruncated` failed without the fix: the replica opened without its last entry.

**Cost.** None in writing.
