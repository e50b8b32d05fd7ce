# Gateway health, balancing and capacity

## Problem

Clients guessed from missing acknowledgements whether their gateway was cut off or their region was failing over. After 100 ms every affected client
pinged, each ping crossed to the cluster thread, and after 1.2 s clients switched although nothing was wrong with their gateway. Several backoffs
damped the storms that followed ([client-failover.md](client-failover.md)). All figures below are in virtual time; nothing was measured on real machines.

## Health

| Option | Result |
| --- | --- |
| Any message from a node proves the connection | Rejected: a one-way partition still delivers streams |
| Lease renewals | Rejected: 250 ms apart, and an embedded gateway renews only with its own node |
| Acknowledged inputs alone | Rejected: with one region, its failover looks like a partition, and an idle gateway knows nothing |
| Acknowledged inputs, and echo requests only while there are none (chosen) | A busy gateway sends none, and the rate does not depend on the clients |

Health is a message and not a bit of the view frame, since a session that is logging in or resuming has no frames. The same message is its heartbeat,
so the client has one timer.

The silence timeout is a trade-off. A stall of 300 ms and a pause look alike for 300 ms; sitting out the first needs a timeout of 350 ms, which puts
the recovery from the second above 400 ms. We chose 240 ms and made the mistake cheap: two pings and one resume a session, spread over all gateways, and no
handshake. In 48 runs of the recovery workload the p99 was 204 to 319 ms, with a separate bug in the views of trade partners disabled.

When all gateways stall together, the first to wake answers the pings that wait for it, and would take everyone's sessions. So a thread that has
just been late delays its answers. Heartbeats from a late thread were rejected: each costs as much as a frame.

A wrong guess: that a listed gateway is a safe target for a redirect. A draining gateway sent clients to one that had just been partitioned; they failed
back and were redirected again, 40 times a second, until the rate limit ended their sessions. `Ready` now needs a confirmed connection too.
The loop had a second cause: a client keeps an idle connection's last negative report, so it also left a target that had recovered. `Ready` now follows a correction.
A connection with repeated resumes that exceeds the rate limit is closed without ending its session.

## Slow links

A longer timeout after a fragment or a long gap did not suffice: small frames arrive promptly, and then one full packet takes 350 ms at 4 kB/s, while a
standby's two-byte answer overtakes it. At 2 and 4 kB/s, 190 of 240 clients switched. With the answer padded to the size of a fragment, none did.
This closes the two open cases of [slow-links.md](slow-links.md).

## Standbys

A fixed random delay would leave the clients of a quiet cluster without standbys for no gain. The gateway knows its login rate, so it names the delay.
A list of all gateways costs about 2 KB a change at 50 gateways. A sample per session would be smaller, but then a missing entry would not mean
that a standby has failed.

## Balancing and capacity

Each gateway plans alone from advertisements that lag by up to 3% of the capacity. Moving only from above a share to below one, a quarter at a time,
cannot send a session back. The square-root term keeps random logins from counting as an imbalance while shares are small.

Admission counts online avatars and not sessions. Sessions include pending logins, so a burst would refuse itself, and exclude clients that are about to resume.
Each home shard spends only its part of the free capacity a second, and further logins wait for the advertisements instead of being refused.
