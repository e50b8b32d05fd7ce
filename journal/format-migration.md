# Old world formats in one package

## Problem

The live state machines replayed formats 2 to 5, with about 50 branches in 21 files. A deleted mechanism had to stay for replay: chat notices take sequence numbers in
channels and start versions, so a replay without them numbers an avatar's handoff differently from the shard that received it. Group streams, roles and object expiry were about to change the same classes.

## Options

| Option | Assessment |
| --- | --- |
| The old release exports a checkpoint with drained channels | The smallest, and the design review's proposal. But 0.3.0 is released without an export, and killed worlds and backups must open |
| Translate old entries, and run them on the live machines with hooks | The branches return as hooks. Live code would have to send exactly the old messages in a replay, for ever |
| Replay approximately, and let the leader ship its state | Replicas would agree, but a source and its target would not agree on sequence numbers |
| Convert each node's files before it starts | A replica does not know which entries of its tail are committed, and a converted tail needs the converted state before it |
| **A frozen replayer, and a conversion at the first new entry** | Chosen. One log index, no coordination between shards, and the live classes are free |

Only the last was built. Its cost is size: the package has about 4,900 lines, of which 350 convert and the rest repeat format 5 without events, frames, observers or
row arrays. The review had expected to delete 300. It can be removed as a whole once no release needs to read these formats.

## How we know that the copy is exact

Every entry of the tests' worlds carries a hash of the state before it. We recorded the logs of all 241 worlds in the shard tests of 0.3.0 and replayed them: 226 logs with 511,072
entries matched at every entry. Fourteen others are of tests that plant items outside the log, and one names a shard that the harness lacked. A selection is committed as `released-logs.zip`.
The recorder was one line in that release's `TestShard.commitEntry`; its regions need the cluster's real initial layout, which our first recording lacked, so every hash differed.

## With the real releases

`cli/src/test/fixtures/check-release RELEASE` builds a release, has it store a new world until its nodes are killed, and runs `UpgradeTest` on four forms of it: the archive, the directories in place,
the directories that the release restored, and those after a first start of this build that was killed too. All twelve opened whole for 0.1.0, 0.2.0 and 0.3.0.

## Smaller decisions

- **Conversion by name.** Protocol Buffers would give optional fields, but hashes need a canonical encoding, and every record would change. A reflective converter of 100 lines gives the same for this one step.
  A rename would lose data silently, so a test requires a counterpart for every stored component.
- **Parties of formats 2 and 3** were upgraded when first used, by a command. The conversion now upgrades all of them, which deleted that command and the leader's scan.
- **Format 6 is pinned by digests**, as 0.3.0 pinned format 5: `FormatVersionTest` has those of two scripts' frames, snapshots and state hashes, and of the layouts of all commands and channel messages.
  Before the next format replaces it, record its logs as above, and add the release to `create-world`.

Converting a home shard took 117 ms of CPU for 7,200 avatars (cold), 558 and 245 ms for 100,000, and 1,717 ms for 500,000.

## The conversion in 0.4.0

An entry is the byte 0, the 8-byte identifier of its leader's rules jar, the version as a zigzag varint, and the components of `Entry`. An input without an action usually takes 4 bytes and names a row of the previous state (`PackedSteps`). The others follow (`PackedInputs`), in the order of avatar identifiers, from a start that varies with each entry. A snapshot's first chunk starts with the version.
A node stops at a later version. Releases cannot share a cluster, and an upgrade cannot be undone without a backup.

The replicas of a stopped shard have different snapshots and log tails, and its channels can hold avatars and items. So the conversion happens in the log:

1. `LegacyShard` reads an old snapshot and replays old entries exactly as their release did, down to each message's sequence number. It compares the state hashes that the entries carry.
2. The first leader proposes an empty entry of format 6, and serves nothing before it commits.
3. Each replica converts its state when it applies that entry, so all convert the same state.
4. The messages in the shard's outboxes are converted in place. An obsolete one becomes an empty message with the same sequence number, so a target that has applied part of a channel neither misses nor repeats one.

A shard sends only converted messages, so shards convert in any order. A node that is killed meanwhile repeats the conversion from its log.

A home shard's conversion blocks its node's world thread once, for about 3 µs of CPU per stored avatar: 0.25 to 0.56 s for 100,000 and 1.7 s for 500,000 new avatars, measured in
one thread of a shared 32-core machine.

### Changing format 6

Until 0.4.0 is released, change it in place, and replace the digests in `FormatVersionTest`. Never branch on a version in a live class, and never change what a `Legacy` class computes.

| Change | What the migration needs |
| --- | --- |
| Add a component to a command, message or table row | Nothing. `RecordConverter` matches components by name, and gives a new one 0, false or an empty value |
| Add a field to `Avatar` or `GroundObject` | Nothing, if a flag bit marks it as present |
| Add a part to a snapshot, or a home table | Nothing, if it starts empty. A new table goes last in `HomeTables.partitioned` |
| Rename or delete a stored record or component | A case in `Conversions`. `ConversionsTest` names what is missing |
| Change the encoding of a class that the replay shares, such as `Roster`, `Action`, `Input`, `TreeLeaf` or `HashedTable` | A `Legacy` copy of the old class. `MigrationTest` fails without it |

After that release the conversion is frozen too, since a log can hold entries from both sides of it.

### Tests

| Test | Data | Checks |
| --- | --- | --- |
| `MigrationTest` | Logs that 0.3.0 wrote in each format, with lost and reordered packets, chat, trades, handoffs and home splits | The release's state hash before every entry. After a kill at a random entry: equal replicas, and each avatar and item once. `-DkillCount` sets the kills per log |
| `UpgradedStateTest` | Short logs of such a kind | Parties, tokens and open actions of formats 2 to 4 |
| `UpgradeTest` | Backups of five killed nodes of each release, made by `cli/src/test/fixtures/create-world`. In that of 0.3.0, parties chatted, traded and teleported until the kill | What clients see on real processes, also after a second restart |
