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

## The budget of a call in 0.4.0

Bundle any library in the jar. The rules see only their jar, the JDK and this interface. A node refuses a jar with a `Class-Path`
in its manifest, and one whose rules class, or a class of its package that it uses, needs a class that the jar lacks.
Resources are served from memory, under URLs of the form `rules:/NAME`, whose connections are no `JarURLConnection`. To list the jar, open the location of its code source.

Keep calls short: an avatar's inputs wait while 128 of its custom actions have no outcome, which is twice what one session may have unresolved.
They wait sooner if those actions saw different inventories with over 32,768 items in all.

A node adds counters to the jar's bytecode when it loads it, and rejects a call that exceeds a limit.
The rules cannot catch that. The node logs the first failure in each of its two processes for the rules.
If `createState` exceeds a limit, it runs again, and the login waits. If it throws, the state is empty.
A static initializer runs once in each process. After one has exceeded a limit, so does every call that uses a class whose initializer failed.

| Limit | Value | Counted as |
| --- | --- | --- |
| Steps | 5,000,000 | One per bytecode instruction of each entered method and repeated loop, one per 2 allocated bytes, and 2,000 per caught exception |
| Steps inside `equals`, `hashCode` and `values` | 20,000,000 | Apart, since hash collisions differ between JVMs |
| Stack | 250,000 slots, or about 10,000 nested calls of small methods | 12 per frame, plus its local variables and operands |
| Steps of a static initializer, or of the constructor | 500,000,000 | Apart from the call that first uses the class |
| Time | 5 s | The node kills the process and starts another |
| Heap | 1 GiB per process | The process exits, and the call gets one more attempt in a new one |

A call into the JDK costs 16 steps, plus the sizes of its strings, arrays, collections and big numbers unless it takes constant time.
A stream element costs 8 steps per stage, and a character that a regular expression reads 50. Streams, `parallelSort` and `parallelSetAll` run sequentially.
`System.exit`, `Thread.sleep`, `Object.wait` and running code on another thread reject the action.

Keep calls well below the limits, and bound what the payload can ask for. A lazily filled cache, in a library too, costs steps in the call that fills it,
so a call close to a limit can be accepted once and rejected the next time.

The rules run in two child JVMs of each node, so no call delays a tick or stops the node. Only the last two limits end a JDK call whose work far exceeds
its operands' sizes, such as `hashCode` of deeply nested lists. An avatar has one call running at a time. After a timeout, or once its calls have run for 5 s in all beyond their first 200 ms, it shares one process with
other such avatars for 10 minutes, which leaves the second to the rest. While both processes hang, the custom actions and first logins that the node decides wait.

The children get the node's system properties, assertion and module options, and `--enable-preview` on their command line, where other local users can read them.
They get no agent, JMX or `-XX` option. A node whose child cannot load the jar does not start.
A new child reads the node's installation, so keep that directory until the node has stopped.
The time limit includes static initializers that a call triggers. It does not apply to the provider's constructor, so build large tables there.

Each follower repeats the calls whose outcomes it applies, unless 256 are already waiting on its node, and compares the results. A call that exceeded a limit
on either side is not compared. On a difference the follower:

- logs `shardId=... differs from its leader on nodeId=...: the game rules are not deterministic, or the nodes run different rules`;
- counts it in `throng_world_state_divergences_total`, which fires the example alert `ThrongStateDivergence`.

`./throng run FILE --rules JAR` fails with a P1 violation when any node reports one. Its bots send no custom action, so it lists P1 as `unchecked`. The leader's outcome stays in force on every replica.

`web/test/integration/rules-example.test.ts` builds the example outside the checkout and starts six nodes with it. It
waves during a handoff to another region and while the owning node is killed, and checks that each wave counts once.
`FaultyRulesTest` runs rules that throw, return too much and read the clock, `RulesBudgetTest` rules that loop, recurse and allocate, and `RulesProcessPoolTest` rules that hang or end their process. `RulesChangeTest` restarts a cluster with another jar and with none.
