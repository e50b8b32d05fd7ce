# An unreadable checkpoint or segment halted the node at every start

**Found by** the power tester, a model, from a lead of the storage tester. It injected EIO into a read, which is how a bad sector or a btrfs or ZFS checksum error shows.

**Cause.** Recovery treated a failed read as a failed disk, not as damage to one file.

**Fix.** `BlockReader` logs a failed read and reads that range again block by block. A block that fails again reads as zeros, and the checksums and
[sync marks](lost-log-end.md) decide what is lost. A file that cannot be opened still stops the start, so that a wrong permission deletes nothing.

**Tests.** `BlockReaderTest` injects lasting and transient errors into the new class, so it has no run from before the fix; the tester's script on real processes is that evidence.
`FileDamageTest` covers zeroed blocks.

**Cost.** A disk that fails a read twice but still accepts writes now loses the affected replicas, and counts as a wiped disk. It used to keep them, with the node down.

**Reverted.** That cost was a data loss: three `EIO`s from storage that had not fully returned made three nodes write zeros over an intact segment and delete their
replicas, and the world never returned. The wrong guess was that an error which repeats at once is permanent. No number of retries tells the two apart, and errors of shared
storage strike several nodes together. Setting the file aside and rebuilding would have stopped the world just the same. So `BlockReader` is gone: a read is tried three times, and then
the node stops and changes nothing. A really bad sector now needs an operator, or a sixth node, which takes the replicas after 20 s.

The other readers had the same mistake in two forms. `PeerStore`, the rules archive and the embedded ZooKeeper member took any `IOException` for damage, and `Files.exists`, which
returns false after an I/O error, guarded `node.json`, `definition.json`, `replicas/` and a backup's target. An architecture test now bans that call there. The spill file already threw.
