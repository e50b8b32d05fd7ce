# A copied disk forked shards inside a partition

Known from [the work on duplicate processes](../duplicate-processes.md), and reproduced by the power tester, a model. A copy of node 3's directory was started beside nodes 4 and 5, cut off from nodes 1 to 3.
Both sides granted one item, and up to five of six processes halted when the partition healed. **Fixed for copied files; open for a clone of a whole disk.**

## Cause

After the grace period, nodes 4 and 5 and the copy won a recovery election. They receive exactly the messages that they would if nodes 1 and 2 were dead and node 3 had restarted, and then the
shard must resume. No rule over messages and disk contents can tell the two apart. ZooKeeper cannot either: the copy is also a third member of the embedded ensemble.

## Fix

A copy of the files differs in one thing that no tool sets: the creation time of `node.lock`, which `node.json` now repeats. On such a disk, no replica counts toward the quorum after the grace period.
It still recovers together with all other voters, and rejoins a running shard. The mark ends once the cluster has been healthy for 10 s, in which a running original stops the copy.
In the reproduction the minority side now grants nothing, and only the copy exits, with status 2.

The inode number was rejected, since some file systems change it at each mount. The host name and address were rejected, since in containers they change at a power cut, when the grace period is needed.

## What remains

A block-level clone or a machine snapshot has the same creation time, as has a copy that keeps modification times on a file system without creation times. For those no fix is possible, by the argument above.
Evidence from outside the disk does not help: the kernel's boot identifier also changes at a power cut, the machine's and the device's identifiers also change when a volume is attached elsewhere after one,
and a machine snapshot can keep all three. A counter on the peers does not either, since nodes 4 and 5 receive nothing that the original sends after the clone was taken.
The nodes still halt when they meet the fork. Letting the larger side continue was rejected by reasoning: both sides have three replicas and acknowledged entries, so a node cannot know that it is on the side to keep.

## Tests and cost

`CopiedDiskTest`, whose case for an undetected clone is an expected failure, and `NodeIdentityTest.knowsCopyAcrossRestartsUntilItIsAccepted`. If a directory is moved by copying and two other replicas are down,
the shard waits for them, or until the operator deletes `node.json`.
