# One stream per group

## The problem

Group chat was an event in a version of its speaker. Chat, roster and login were committed in three logs, so every view had to
reconstruct their order from commit times: who was a member when, which versions of a distant member it had missed, and whether a session
that it had never seen had spoken. Fourteen classes did that, with notices that regions logged for every member, and statuses that views
wrote back. Each fix narrowed a loss and left another; ten combinations of faults were documented as losing a chat, leaking an old one or
resetting a client. Gateways also asked about every offline member five times a second.

## The decision

The group's home shard already orders joins, leaves and presence. It now orders the chats too, and retains them. `docs/home-shards.md` has the design.

None of these alternatives was built; they were rejected on paper.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Order of one speaker's chats across a handoff | The avatar holds further chats until the previous owner's are answered | A counter per speaker with a reorder buffer at the home shard saves the reply. But the counter must outlive a removal and a rejoin that the avatar never saw, or a chat waits for ever. The reply also makes the result exact |
| Who may read a chat | Each chat stores the roster | Ranges per member are smaller, but former members' ranges need their own retention. With the roster in the chat, one comparison decides, and a forged cursor gains nothing |
| Where a login starts | At the head, which the gateway reads before it answers the login | At the login's event in the stream. That event travels through another channel than the avatar, so after a failover a chat to a client that is already playing can precede it. A login that replaces a session has no such event |
| Where a join starts | At the roster version in the avatar's own event | At the join's event. A party member learns of its party before the home shard counts it as joined |
| Retention of joins, leaves and presence | None: they take a number and change the group's row | Retaining them would turn each old login into a gap for an idle member |
| A gateway's cache of chats | None: a session reads again from its cursor | A cache needs its own retention, gaps and bounds, and saves one round trip after a stall |
| Detection of lost updates | One lease with numbered batches for each gateway and home shard | A renewal for each group would cost 80,000 messages a second for idle groups |
| Chats in a split | Sent once, at the fence | In the group's row they would move with the other rows, but each chat would copy a bucket of 48 groups' chats |

## Costs

- A chat's result needs two more commits, and waits while the group's home shard has no leader. So does the login of a member.
- Group chat and nearby chat of one speaker can overtake each other.
- A listener that only has `onUpdate` gets a group chat with a repeated version, and sometimes from a speaker without a position.

## Results

- The change removed 2,280 lines from `gateway` and added 821.
- In the simulator, every chat arrives within 500 ms of a power cut of its home shard's leader (`GroupStreamTest`, three seeds). Idle groups cause no message
  beyond one lease renewal a second for each gateway and home shard.
- One of the first 148 seeds lost a chat silently (6027, `OVERLOAD`). A client logged out during an outage, was reset, and got only its final state. That path now reports a gap.
  Delivering the chat instead would need a session state without a view.
- The CPU cost of 15,000 chats a second has not been measured apart from whole runs.

## The cost of a party's login

`LoginBenchmark 40 3750 10` logs in the main job's parties on 40 simulated nodes, with all replicas on one thread. JFR sampled it every 5 ms, in three alternating pairs
on a shared machine. The totals include the idle ticks of the avatars that are already inside.

| | Samples | CPU per login, all replicas |
| --- | --- | --- |
| Before | 6,308; 6,539; 6,969 | 0.87 ms |
| After | 3,569; 3,592; 3,951 | 0.48 ms |

| Cause | Change |
| --- | --- |
| One message decoded its group's rows many times | The two tables keep their latest decoded value |
| Each update copied its bucket value by value | Two array copies |
| The leader decoded every reserved group after each commit | It reads the index of active groups |
| A retained membership change counted as a timer. An idle member never lost it, so it took the slow path on each tick and was hashed again | It is checked once in 128 versions |

A home leader then spent about 0.08 ms per login. So 1,100 logins a second, its share of 15,000 at one home shard per eight of 112 nodes, need under a tenth of its thread, and that ratio stays.

## The exact rules in 0.4.0

```
speaker's region ──channel──▶ group's home shard ──update──▶ gateway ──────────▶ each member's client
  ChatOutbox ◀────result────── GroupStreams        ◀─lease── GroupSubscriptions
                               GroupPublisher                SessionGroups
```

### Invariants

1. A chat's result is `OK` if and only if the chat is in the stream. It is then on three disks.
2. All members get the chats in the stream's order, which keeps each speaker's order. Nearby chat takes another path, and can overtake group chat.
3. Each chat names its **audience**, the group's roster at its position. No cursor gets a chat whose audience lacks the avatar.
4. A client that is in a group has a cursor in its stream. It gets every later chat, or an explicit gap.
5. Only the home shard stores chat. A session that has missed an update reads again from its cursor.

### A member's range

| Boundary | Rule |
| --- | --- |
| Login | The stream's head. The login is answered only once the gateway has read it, so a client is never without a cursor |
| Join | The first chat to the roster with which the avatar joined. The cursor precedes the frame with that roster |
| Leave or removal | The cursor ends when the client has had both the stream's event and its own version without the group |
| Logout | The last version waits until the gateway has read the head once more. That read starts when the `Logout` reaches the gateway, and is repeated at the last version only if the session's own last chat has not come back. After 1 s, or if the session gets only its final state after a reset, the stream ends with a gap instead |
| Resume or reset | The cursor continues. One for a group that the avatar has not been in during its last 200 versions ends with a gap, and so does the chat between a join and a reset that hides it |

A speaker's region sends its chats through one channel. After a handoff, further chats and a leave wait in the avatar until the earlier
chats are answered, since the new owner's channel could overtake the old one's.

### Subscriptions

A gateway holds one **lease** at each home shard whose groups it serves. The leader sends a numbered batch of updates after each commit that
has changed one of them, and answers the lease's renewal once a second. A group that does not change causes no work.

| Event | Response |
| --- | --- |
| New session | It reads from its cursor. Reads of one poll share a request, which is repeated after 100 ms, and then less often, until it is answered |
| Missing batch, or new leader | The gateway starts another lease, and reads each of that shard's groups from its last position |
| Home split | The fence moves the retained chats to the child, where their retention starts again. Gateways learn of the child by gossip |
| Client that is not writable | Nothing is queued. The session reads again when the client is, 16 KiB at a time |

Each update has the group's online members. A view looks up a member that its mirror lacks only while that member is online.

### Limits

| What | Limit |
| --- | --- |
| Retention | At least 30 s, up to 4 MiB for a group and 32 MiB for a home shard. Beyond that the oldest chats expire early |
| A speaker's unanswered chats | 128; further ones get `BUSY` |
| A session's cursors | 32; a further one ends the oldest with a gap |
| Chats in a packet of their own | 1,000 a second for each session thread; further ones wait for their client's next frame |
| Lease without a renewal | 10 s |

While a group's home shard has no leader, its chat, its members' logins and their changes of membership wait. Their movement does not.
