# Sessions: one way to change connection

## Problem

A session changes connection at login, in a migration, in a failover and after a reconnect, and restarts its view after
a reset. Separate paths for these would each need their own proof that no input, result or version is lost or doubled.

## Decisions

- **Every change is `Resume`.** The client holds all that must survive: unacknowledged inputs, unresolved actions, pins and
  the view cursor. Gateways hand each other nothing. A reset is a `Resume` without a cursor, sent by the client: a gateway
  that reset on its own would repeat it for a client that is not reading. `Resume` names the client's version, so a deposed
  leader's older state is never shown.
- **The target paces migrations.** A limit at the source is not enough, since a teleport sends sessions from many gateways
  to one. The target answers `Prepare` at 800 a second while the client goes on using its old gateway. In virtual time,
  a walk over a border with its migration left the worst input delay at 52 ms, as when standing still.
- **Inputs are resent on a handoff, not only on a stall.** Without that the same walk gave 152 ms.
- **Fencing is an event in the version stream.** The first design had only the notice that answers a fenced input. But
  sequence numbers run on through sessions, so the old client took the new session's progress for acknowledgements of
  its own inputs. `SessionStarted` precedes every such version; the fencing test fails without it.
- **The gateway keeps 64 inputs in flight**, rather than a copy of the region's input budget, which would be wrong after
  every switch. A burst of 200 takes four ticks.
- **Voice goes directly between a group's gateways.** The leader of the group's home shard only introduces them. Relaying
  through it would add a hop and concentrate traffic; a rendezvous on any node would make every node a peer. A migrating
  member is known nowhere for a moment, so gateways replay 100 ms and clients drop repeats. Without the replay, the
  migration test loses frames.
- **Tokens are HS256.** Verification took 7 to 13 µs, or 13 to 16 µs with a party of 50, on one warm thread. Every node
  therefore holds a secret that can also issue tokens. Public-key signatures were not measured.

## Cost of the Netty client

One loop, 1,100 connections at 20 Hz, 8 bytes out and 1,000 back, without view decoding, on loopback of a shared 32-core
virtual machine with a load average of 12 to 14:

| Variant | CPU per client and tick |
| --- | --- |
| As built | 37 to 44 µs, of which 8 to 9 µs in user space |
| As built, saturated (2,500 connections) | 30 to 32 µs |
| Timers rounded up to 0.5 ms | 38 to 39 µs; not adopted |
| `Unsafe` allowed, leak detection off | 35 to 38 µs |
| The same with the pooled allocator | 40 to 45 µs |

The guess that timer wakeups were the cost was wrong. `strace` shows one `sendto` and one `recvfrom` per tick, and a quarter
of the `perf` samples are at the unlock that probably ends the wakeup of the receiving thread. Extrapolated, 24,000 clients
need 15 to 21 cores before they decode a view.

## The Java library's details in 0.4.0

| Topic | Rule |
| --- | --- |
| Timers | A task runs at its time or up to 1 ms later. A message waits for a timer that is due within 1 ms. While a loop is behind with its sockets, its clients suspect their gateways up to 1 s later. |
| Crowds | Most updates arrive in batches, which `onUpdates` passes to `onUpdate` by default. Override it and loop on `moveToNext` to save a call per entity. A batch never has events or the own avatar. |
| Inputs | Send 20 a second, also when idle or disconnected. Check `canSendAction` before an action. It and `canSendInput` are false before the login, when `sendInput` throws, and after the session's end, when it returns 0. |
| Giving up | A login retries unreachable addresses until `close`; `onConnectionFailure` gives each cause. At 4,096 unacknowledged inputs (205 s), `canSendInput` and `canSendAction` are false, and `sendInput` discards movement and returns 0. The session continues. |
| Logout | `Action.Logout` takes the avatar offline. After `close` alone, it stays for 60 s. `LOGGED_OUT` means that it and all earlier inputs were applied. Their results precede it, also if the connection fails during the logout. If a shard that must answer is unavailable for 60 s, the results that depend on it are missing; the next login's `recentResults` has them once it returns. |
| Sockets | A client holds one UDP socket and one WebSocket, two more WebSockets while it has no resumption ticket, and another while it migrates. The JDK resolves host names on the loop |
