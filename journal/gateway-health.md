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

## Health, capacity and balancing in 0.4.0

### Health

| A gateway | When |
| --- | --- |
| is connected | Any of its sessions had an input acknowledged, or nodes in three failure domains, as many as a commit needs, answered an echo request, in the last 75 ms. An embedded gateway's own node counts as one |
| sends echo requests | Otherwise, while it has a session or a `Ping` to answer: to five nodes every 40 ms, however many clients it has |
| is disconnected, and tells its sessions | Three such rounds are unanswered |
| is late, and tells its sessions | Their thread has had work due for 100 ms without interruption. Its clients then stay, on UDP too, through 1.5 s of silence |
| delays its answer to a `Ping` by 150 ms | Its thread has just stalled for 100 ms, or it has just reconnected, since the client's own gateway may be recovering too |

A region's failover moves no session, and neither does a stall of all gateways of up to 300 ms. A stall of one gateway looks like a failure once its
clients have received nothing for 240 ms. Each then resumes once on another gateway.

### Standbys and tickets

A native client fails over with a [resumption ticket](../docs/udp.md#resumption-tickets). A browser, or a client without UDP, holds two standby connections instead.
Both are spread over all gateways in other failure domains, so each survivor takes a small share of a lost gateway's sessions.
A gateway lets 25 new sessions a second open their standbys, and makes the others wait for up to 30 s. A failover before that needs a new connection.

### Pools

Gateways with the same `pool`, such as those of one site, balance and shed sessions only among themselves. A drain prefers the pool. A failover may leave it. So do the sessions of a [slow gateway](shedding-budget.md#the-exact-rules-in-040) whose whole pool is slow, if its delay has exceeded its shortest round trip by 40 ms in eight consecutive samples. Such sessions do not return; `pool-exit` turns that off.

### Capacity

A gateway measures its **work**: how long a session thread takes to send one frame to each of its clients, with its waits for a CPU. The mirror and handshakes run on other threads.

| Term | Value |
| --- | --- |
| `session-capacity` | The upper limit. By default a third of `max-connections`, since a browser holds three connections. Native clients hold one, so raise it for them |
| Measured capacity | The sessions at which the work would be 40 ms a tick, or 30 ms in one burst, as the median of 5 s. It is at least 500, or a tenth of a smaller `session-capacity`. It is `session-capacity` under 10 ms of work. In the first 30 s of serving the work may be 50 ms. A gateway has no room while its work and its mirror's stalls add up to a tick |
| The cluster's [limit](../docs/admission.md#limits) | The sum of the measured capacities. At most that of `session-capacity` less a reserve, which is the two largest or a quarter, whichever is less; a single gateway has none |

A full gateway redirects its logins to those of its pool that have room. At `max-connections`, a new connection displaces an idle standby.
Home shards admit independently, so a burst can exceed the limit by about one group for each.

### Balancing

In a pool without areas, a gateway's share of the sessions is proportional to its `session-capacity`, up to its [usable capacity](shedding-budget.md#the-exact-rules-in-040).

| A gateway that | Redirects |
| --- | --- |
| drains | All its sessions within 3 s. It closes what remains after 4 to 5 s |
| exceeds its usable capacity, or is being refilled | At once |
| has been off its share for 5 s, by over 20%, six times the share's square root, and 4% of its capacity | A quarter of the difference a second, and at most 200 to one gateway |

A target first mirrors the avatar's surroundings, for up to 1 s, and admits 800 sessions a second.
