# A node's threads and sockets

## Problem

The world and the gateway are components that do no I/O. Something must read sockets, run timers and flush for them, at a cost near
the kernel's own 12 to 13 µs per client-tick, without putting a thread hop into every commit.

## Decisions

**Each component runs on its own Netty event loop and owns its sockets.** A node listens on two peer ports, one per thread, and every
connection carries messages one way. A Raft message is written by the sender's world thread and read by the receiver's.

| Option | Why not |
| --- | --- |
| A separate I/O thread | Two more wake-ups per message, four per commit |
| One port, moving each accepted channel to its thread | Re-registration in the middle of a TLS stream, to save one port |
| Two-way connections | Simultaneous opens need a tie-break, during which messages can be reordered |

None of these was built. The cost of the choice is up to eight sockets per pair of nodes, and acknowledgements that carry no data. Links
close after one to two idle minutes.

A reconnect can reorder messages even on one-way connections: the old connection's bytes may be read after the new one's. Handshakes are
numbered, and the receiver delivers only from the newest.

**A component that is due again at once is polled by a timer, not a task.** Netty reads sockets before timers but not between tasks, so a
task that requeues itself would starve the sockets.

**WebSocket framing is our own; the handshake is Netty's.** Netty's codec creates a frame object per message in each direction.

**After a cycle that read a client, the gateway thread sleeps for the rest of 1 ms.** Inputs arrive at random phases, so each one otherwise
costs its own `epoll_wait` and poll. The sleep ends at the component's deadline. It adds at most 1 ms to an input and to a stream frame.

## Measurements

`WebSocketServer` with a component that sends 600 bytes to every client each 50 ms; a C client on loopback sends 12 bytes per client at
20 Hz, evenly spread. CPU time of the gateway thread per client-tick, three alternating runs of 4 s, on a 32-core virtual machine that other
builds were using.

| Clients | No sleep | 1 ms sleep |
| --- | --- | --- |
| 500 | 39.2, 35.4, 42.1 µs | 25.8, 23.4, 26.9 µs |
| 2,000 | 22.5, 22.5, 22.1 µs | 21.3, 22.3, 22.3 µs |

The sleep saves a third on a lightly loaded node. The guess that it would help at full load too was wrong: a busy thread batches by itself.

The thread allocated under 1 byte per client-tick. `strace` showed only `sendto`, `recvfrom` and `epoll_wait`. In a `perf` profile at 2,000 clients,
77% of the samples were in the kernel and 19% in compiled Java, mostly Netty's pipeline. So the kernel cost 15 to 17 µs here, more than in the
C probe; the reason was not found. Bypassing Netty could gain at most about 4 µs. At 22 µs, one gateway thread is saturated by about 2,250 clients
before any view is built.

## Later changes

The handshake is now our own too, the sleep is 2 ms and ends on a local message, and plaintext frames bypass Netty's queue.
[throughput.md](throughput.md) has the gains, and [jvm-options.md](jvm-options.md) the compiler and the collector.

Two bugs came from the design above:

- A cycle that another thread requested was a task, so a stream of notices from the world could chain cycles for up to a second without a read. A request
  during a cycle now sets a timer. This was found by reading Netty's loop; how often it happened was not measured.
- After a flush of inputs the gateway reported no deadline, so it could sleep through the tick's last flush, and those inputs missed the tick.
