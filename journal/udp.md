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
