# Changing the rules jar

## Problem

The manual said to stop every node before changing the rules jar. That was not enough. A replica replays the entries after its
checkpoint, up to 1,200 of them, and ran their `Custom` actions through whichever jar the node had now. Acknowledged state changed,
and replicas whose checkpoints differ could disagree. Omitting `--rules` from a later `cluster up` did the same, without a message.

A review of the manual's caveats found it. `RulesChangeTest` reproduced it: a state that was acknowledged as 3 was 6 after a
restart with rules that double the payload.

## Options

| Option | Result |
| --- | --- |
| Refuse a jar that differs from the data directory's | Safe, but a world could never change its rules |
| Write checkpoints at shutdown | Followers apply one entry after their leader, and a killed node writes none |
| Log the results of the rules instead of their inputs | A result depends on state that exists only once the entry is applied |
| Name the jar in each entry, and keep old jars | Chosen |

Only the last was built.

## Design

Each entry starts with the first 8 bytes of its leader's jar's SHA-256, and a node copies its jar into its data directory before it
starts. At first, wrappers around `Replica` and `StateMachine` added and removed that 9-byte header. They copied the entry on each
proposal and application, and the simulator ran without them. The identifier is now a component of `Entry`, in the same bytes; the time saved
was not measured. An entry without the header, from an earlier build, gets the node's jar. `EntryTest` pins the bytes. Seven data directories that 6b07824 had
written under load opened with all 150 avatars and no divergence.

A follower cannot apply an entry whose jar it lacks, so one misconfigured leader would halt its followers. The peer handshake
therefore names the jar too, and nodes with different jars refuse each other. That raised the peer protocol version to 2.

A node that was down for the whole life of one jar can still be sent entries that need it. It halts and names the file to copy.

## Rules that fail

Rules ran under a catch of `Exception` and three kinds of `Error`. Any other `Error` would have halted every replica, and again at each replay.
Now everything but a failure of the JVM rejects the action. `OutOfMemoryError` cannot, since it need not strike all replicas. One action that
allocated 8 GiB ended three of five nodes. Overwriting the archived jar with a corrected one recovered the world with that action applied once,
which is the runbook's procedure.

## Deploying without a stop

Entries have carried the rules' outcomes since 0.3.0, so a replica needs no jar to apply them. What remained was the state: avatars are offline for months, and a rollback gives the earlier jar states that it cannot know.

| Option | Result |
| --- | --- |
| Each jar must read every state | The earlier jar cannot, so a rollback misreads |
| Refuse a rollback after a change of layout | Safe, but removes the remedy when it is most needed |
| Convert every stored avatar at the switch | Millions of calls, and the same again for a rollback |
| **Store each state's version, and let the newest jar convert in both directions** | Costs a byte or two per avatar, and two more child JVMs after a rollback |

A call uses the settings that its shard has committed, not the newest that its node has heard of. Otherwise a state could reach another shard, or a backup, before the version that names its converter.
Each outcome names its jar, so followers verify it against that jar through the switch. They skip calls that needed a conversion.

`LiveChangeTest -DplayerCount=300` ran five and then six real nodes on ten CPUs of a shared machine. It added a token key, killed a node, deployed a jar with another layout, restarted that node, added one, removed the old key, killed
another node and rolled back. No session ended, and each of 28,056 actions counted once. Their results took 111 ms at the median, 595 ms at the p99 and 2.3 s at most. That is one run, and the slowest were not attributed to the kills or the deployments.
