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
