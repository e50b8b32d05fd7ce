# An unreadable checkpoint or segment halted the node at every start

**Found by** the power tester, a model, from a lead of the storage tester. It injected EIO into a read, which is how a bad sector or a btrfs or ZFS checksum error shows.

**Cause.** Recovery treated a failed read as a failed disk, not as damage to one file.

**Fix.** `BlockReader` logs a failed read and reads that range again block by block. A block that fails again reads as zeros, and the checksums and
[sync marks](lost-log-end.md) decide what is lost. A file that cannot be opened still stops the start, so that a wrong permission deletes nothing.

**Tests.** `BlockReaderTest` injects lasting and transient errors into the new class, so it has no run from before the fix; the tester's script on real processes is that evidence.
`FileDamageTest` covers zeroed blocks.

**Cost.** A disk that fails a read twice but still accepts writes now loses the affected replicas, and counts as a wiped disk. It used to keep them, with the node down.
