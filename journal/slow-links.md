# Slow and stalled client links

## A downlink slower than the view

Clients went over 18 s without a frame. A gateway counted a connection as writable until about 320 KiB were buffered on its own machine, and
could not see the buffers of a proxy at all. A client saw nothing of a large frame until its last byte, took that for silence and failed over.

The experiment: TypeScript clients behind `web/test/support/throttling-proxy.ts`, 45 s each, among 250 dancers (a view of 12 kB/s) or five
avatars that chat in every tick (27 kB/s). One run each on a shared machine, so only the orders of magnitude count. Cells give the
longest time without a frame, and the resets.

| Design | Dancers, 8 kB/s | Dancers, 4 kB/s | Dancers, 2 kB/s | Chat, 12 kB/s | Chat, 4 kB/s |
| --- | --- | --- | --- | --- | --- |
| Fragments; unwritable while a ping is unanswered for 1 s; the ping precedes the data | 5.3 s, 0 | 18 s, 1 | 17 s, 1 | 10 s, 0 | 29 s, 0 |
| The ping follows the data | 6.7 s, 0 | 13 s, 1 | 14 s, 2 | 16 s, 0 | 8.0 s, 1 |
| Two pings; reset if the pongs are further apart than the pings | 0.7 s, 10 | 1.5 s, 9 | 8.2 s, 6 | 0.2 s, 8 | 0.4 s, 3 |
| The same, with first-tier data per frame limited to 4 KiB instead of 256 | 0.6 s, 9 | 2.5 s, 8 | 3.7 s, 3 | 0.2 s, 9 | 0.7 s, 3 |
| The same with 32 KiB (chosen) | 0.7 s, 9 | 5.9 s, 8 | 8.4 s, 4 | 0.2 s, 8 | 0.4 s, 3 |

The wrong guess was that bounding the buffers suffices. It only moves the backlog into the view's history: each catch-up frame takes longer to
deliver than the time that it covers, so the frames grow geometrically. Catching up is right after a stall and hopeless on a slow link, and the
spacing of two pongs tells the two apart without a rate threshold.

WebSocket pings need no client code and cover every buffer on the path. They cost one more packet a second from each session; that CPU was not
measured. `TCP_NOTSENT_LOWAT` is set too, but behind a load balancer it bounds only the first hop.

The limit per frame also applies to a client that is current. With 4 KiB, 16 avatars that chat in every tick would make every observer fall behind
(calculated, not run). 32 KiB holds one chat from each of 100.

Two cases still fail over, and then wait for a catch-up frame. At 4 kB/s or less, one packet takes longer than the shortest failover timeout. A client that
sends only two inputs a second sees frames without acknowledgements, as from a partitioned gateway, and went up to 10 s without a frame. That
needs the gateway's health in its frames.

## A stalled uplink

A token bucket on arrival times closed clients whose link delivered a backlog. A larger burst would only move the limit, and delay the refusal
of every flood. The one thing that arrivals prove is a total above the burst plus the rate since the connection opened, so only that is
`RATE_LIMITED`. An old connection could save up without limit, so a second bucket holds 90 s, the idle timeout. Exceeding it costs the connection
and not the session.

## Hidden tabs

Chromium runs a hidden page's timers once a second, and after 60 s once a minute. It still delivers WebSocket messages, so view frames trigger
the keepalive input. That does not help when the gateway is silent or the client is in a backoff, so a worker's timer drives those.
