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

## Smaller decisions

- **Conversion by name.** Protocol Buffers would give optional fields, but hashes need a canonical encoding, and every record would change. A reflective converter of 100 lines gives the same for this one step.
  A rename would lose data silently, so a test requires a counterpart for every stored component.
- **Parties of formats 2 and 3** were upgraded when first used, by a command. The conversion now upgrades all of them, which deleted that command and the leader's scan.
- **Format 6 has no pinned digests yet**, since it still changes. At its release, record its logs as above.

Converting a home shard took 117 ms of CPU for 7,200 avatars (cold), 558 and 245 ms for 100,000, and 1,717 ms for 500,000.
