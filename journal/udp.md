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

## The tail of the repair

The P3 violations above were second-tier updates. Their cycle of 400 ms leaves 250 ms for the link, and the rule judges every frame, so one stall in a million
frames fails a run. A gap was reported only by the second segment after it, and a lost retransmission cost another round trip.

Frames that were over 200 ms late, of 4 million of 900 bytes on 2,000 connections at 76 ms and 1% loss. Each row adds to the previous one:

| Change | Frames | Remark |
| --- | --- | --- |
| Report each gap at once; repeat a retransmission with two more writes while parity is on; overlap single-segment groups; the byte budget | 17 | Not measured separately. Two of three crowd runs still failed |
| Resend a segment whose acknowledgement is overdue | 18 | With random input phases from here on. Frames over 150 ms late fell from 306 to 58 |
| Repeat retransmissions before parity is on too | 2 | The wrong guess was that long bursts made the tail. It was each connection's first loss |

Parity for every two frames took a dense view of 144 kbit/s beyond its budget. Groups now grow to four segments while messages and parity exceed 200 kbit/s. With all
headers, frames of 900 bytes take 216 kbit/s at 1% loss, and 298 at 3%, where the budget does not apply. Splitting each frame over two packets would repair
sooner for the same bytes, at twice the packets (calculated, not built).

Simulated, before and after, with 5 nodes and 3 gateways:

| Crowd | Link | P3 violations | Worst-window p99, ms | Marked stale, % |
| --- | --- | --- | --- | --- |
| 1,500 dancers, 80 s | 75 ms, 1% | 122, 0 | 132, 134 | 0.024, 0.005 |
| 600 dancers, 80 s | 75 ms, 1% | 16, 0 | 131, 131 | 0.021, 0.002 |
| `flash-mob.json` at scale 0.02 | 75 ms, 1% | 68, 0 | 132, 132 | 0.020, 0.001 |
| 600 dancers, 80 s | 200 ms, 3% | 4,116, 296 | 330, 256 | 38, 0.15 |

With real processes and TLS, through `benchmarks/lossy-link/run` on five CPUs of a shared machine:

| Crowd | Link | Result |
| --- | --- | --- |
| `flash-mob.json` at scale 0.02, without a split | 75 ms, 1% | Pass; worst-window p99 151 ms |
| The same with 17 splits | 75 ms, 1% | Pass; 166 ms |
| 240 dancers | 200 ms, 3% | No session ended, was reset or switched; 271 ms. 21 second-tier updates and 89 logins were late, and 0.87% were marked |
| 480 dancers | 200 ms, 3% | None either; 312 ms. 251 updates and 145 logins were late, and 13% were marked |

A login takes five round trips, so at 200 ms it has little slack against its deadline of 1.2 s.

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

## The sender's exact rules

A segment is retransmitted once the third one after it has arrived, or one that was sent a quarter of a round trip later (1 to 25 ms).
Until it is acknowledged, the next two writes repeat it. At levels 1 and 2, a segment is also sent again when a packet without its
acknowledgement arrives 25 ms after the latest round trip.

Parity avoids those waits. It covers two to four segments, so one that is lost together with its parity is often restored by the next.
Each side applies the higher of the two directions' levels:

| Level | Loss over about 500 packets | Parity | Added bytes on a dense view |
| --- | --- | --- | --- |
| 0 | under 0.05% | None | 0 |
| 1 | under 2% | After each write. A write of one segment shares it with the next if it has over 400 bytes, and with up to three while segments and parity exceed 200 kbit/s | about 40% |
| 2 | under 15% | After each write | about 100% |
| 3 | more | None, since the link is probably congested | 0 |

There is no parity or repetition at level 3, while the congestion window is full, or at a round trip under 10 ms. A link's first loss needs a
retransmission. Parity takes a view beyond 200 kbit/s at level 1 if its messages exceed about 160, and at level 2 if they exceed about 100. A report's `bytesPerClientPerSecond` counts messages, not parity.

Without parity, and while the latest round trip exceeds the shortest by 60 ms, as at a slow gateway, a datagram also carries the previous segment if both fit.
That applies to 128 segments in a row and to a tenth of the later ones, but not at level 3 or with a full congestion window.
A segment of up to 32 bytes, such as an input, is carried again as soon as it is unacknowledged 25 ms after the shortest round trip.

## Operation and counters in 0.4.0

| Subject | What to do |
| --- | --- |
| Firewall | Open `client-port` (7400) for UDP as well as TCP. One port serves all session threads. If it is closed, clients stay on the WebSocket |
| Load balancer | Nothing. Datagrams go straight to the gateway that holds the connection, so do not balance them. A keepalive every 25 s keeps the idle WebSocket open |
| NAT, or a proxy per gateway | Clients send to the host of `client-url` (or `host`) at `client-port`. If that does not reach the gateway, set `udp-address=HOST:PORT` |
| Kernel | Set `net.core.rmem_max` and `net.core.wmem_max` to at least 4194304. The server logs a warning if its receive buffer is smaller |
| OpenSSL | Install OpenSSL 3 (`libcrypto.so.3`), which encrypts datagrams with less CPU time than the JDK. Without it, or with `-Dthrong.openssl=false`, the JDK does, and the server logs that. The Java client chooses likewise |
| No UDP | `udp=false` binds no UDP port and offers none |

These values of `throng_statistic{name=...}` describe it:

| Name | Meaning |
| --- | --- |
| `udpSessions` | Sessions on UDP now. If it stays 0 with Java clients online, check the firewall and `udp-address` |
| `udpActivations`, `udpFallbacks` | Moves to UDP and back. A logout or a change of gateway counts as a fallback too |
| `udpDatagramsSent`, `udpBytesSent`, `udpDatagramsReceived` | Traffic, without IP and UDP headers |
| `udpDatagramsRejected` | Datagrams that were forged, repeated, or for no open connection |
| `gateway.ticketConnections`, `gateway.ticketsRefused` | Failovers with a [ticket](../docs/udp.md#resumption-tickets), and invalid hellos |
| `udpParitySent`, `udpSegmentsRestored`, `udpRetransmissions`, `udpAcknowledgementsSent` | Repair work |
