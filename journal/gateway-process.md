# The gateway process

## Problem

A dedicated gateway needs all that a node has except the world, and its session threads must do no work that arrives in bursts. A surge opens three
TLS connections per login.

## Options

None of these choices was timed against its alternatives.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Sharing code with a node | One `Server` with a `ServerRole`, and one status record. Metrics, drains, faults and the duplicate process guard then work for both | A status type of its own: every consumer would need a second path |
| TLS handshakes | On their own event loops; the socket moves at its first application data. Nodes use the same path | Netty's delegated tasks: we expect them to move only BoringSSL's callbacks, and to leave the key exchange on the event loop |
| Spreading sockets | The least 3 × sessions + sockets, when the socket moves | `SO_REUSEPORT` ignores sessions. Sessions alone would put all standbys that open without a login, as after a failover, on one thread. Moving a socket again at login would have to move its `ClientChannel` |
| Token checks | An executor in `ClientChannel`, which defers the messages behind `Hello` | On the handshake loop: that would tie authentication to WebSocket |
| JVM options | ZGC and the default compilers | A node's file limits C2 to a few packages and sizes pools for two processors |
| Warm-up | A node's [simulation](warm-up.md), which runs the mirror, views and resumes | Real sockets on loopback: not built, so TLS and framing are cold at the first login |

Netty caches a channel's read buffer handle at its first read, so a handle with a buffer of its own would have been shared between threads after the move.
`ReadBufferAllocator` therefore keeps its state per thread.
