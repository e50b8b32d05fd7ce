# Encrypted UDP for native clients

## The problem

Sockets were the largest part of a gateway's cost per session, and at a 75 ms round trip with 1% loss, p99 was 272 ms against a goal of 175.
A view is ordered, so one lost packet delays several frames by a round trip. No retransmission can meet that goal.

## The design

| Decision | Alternative, considered but not built | Why |
| --- | --- | --- |
| One numbered stream whose segments take either path | A resume at each change of path | The session and the views do not change, and a gap or a duplicate is impossible by construction |
| No retransmission timer: the WebSocket is the last resort | Timers per connection | The gateway visits a connection only when it sends or receives on it |
| A slow reader or downlink moves to the WebSocket | A second flow control | The existing resets apply |
| XOR parity, from the first loss on | Sending every frame twice; repeating a frame in the next one | Both double the bytes, and the second repairs 50 ms late |
| No parity under a 10 ms round trip or above 15% loss | Parity at any loss | There the loss is probably overload, which parity would feed |
| One port, with a two-instruction BPF program that selects the thread's socket | A port per thread | One firewall rule |
| Netty's epoll datagram channel | `sendmmsg` through the FFM API | Of the time in `flush`, 92% was inside the native call, so little is left to gain |

## What failed

- The first version fell back after 170 ms without a datagram. With saturated bots, 80% of the sessions moved to the WebSocket, which costs more, so the
  overload fed itself. A fallback now needs two WebSocket round trips within one UDP wait. In a later run whose bots were 10 s late, the WebSocket
  path was not among the gateway's 95 costliest frames. The price is a longer pause when UDP really is blocked: three round trips instead of one.
- The client read one datagram per socket and cycle, to save a system call. A late thread cannot catch up that way, so it now drains the socket.
- Two of the first 40 seeds never finished. At 10 to 25% loss some input is always overdue, so the bots never settled. The impairments now end with the scenario.

## Lossy links

In the simulator: 600 dancers of `steady-field.json` for 60 s, on 5 nodes and 3 gateways. Its model of TCP has no timeouts, so it favours the WebSocket.

| Round trip, loss each way | Transport | Worst-window p99, ms | UDP bytes sent, MB | Gateway switches | Violations |
| --- | --- | --- | --- | --- | --- |
| 75 ms, none | UDP | 130 | 434 | 0 | 0 |
| 75 ms, 1% | UDP | 131 | 654 | 0 | 32 of P3 |
| 75 ms, 1% | WebSocket | 241 | | 0 | 1 of P3 |
| 200 ms, 3% | UDP | 319 | 976 | 0 | 3,578 |
| 200 ms, 3% | WebSocket | 602 | | 2 | 95,132 |

No session was reset. The second row's slowest sample took 422 ms. With the first fallback rule and an earlier view format, it took 298 ms, and the run had no violation.

## CPU

Thread CPU time in µs per client-tick, views and inputs included. `steady-field.json` at scale 0.1, shortened to 42 s, with TLS, 2 gateways and 6 session
threads, on loopback of a 32-core EPYC virtual machine on a shared host. The runs alternated, and each figure covers 11 s.

| Transport | Session threads | Bot threads | Worst-window p99, ms |
| --- | --- | --- | --- |
| WebSocket | 44.6, 42.4, 38.4 | 79, 73, 68 | 136, 572, 94 |
| UDP | 36.6, 28.1 | 73, 59 | 998, 84 |

The third UDP run timed out, while its CPUs waited 262 s for the host. The two runs with a p99 over 500 ms were not diagnosed.
In a profile on an overloaded machine, the transport was about half of a session thread: 14% `sendmmsg`, 10% `recvmmsg`, and the rest encryption, Netty and the
protocol. That suggests 14 to 18 µs (extrapolated), against the prototype's 9 to 12.
