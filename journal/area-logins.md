# Area logins

## Problem

With logins at random gateways, every gateway's sessions see nearly the whole world. At full size each gateway mirrored all 460,000 avatars ([baseline](full-size/baseline.md)).
Subscribing by cell does not help by itself: a model gave 290,000. A gateway's sessions must come from a compact area, and the areas must be equally loaded.

## Options

| Option | Result |
| --- | --- |
| Rendezvous hashing of 1 km tiles | No state, but a tile of the largest town holds several gateways' sessions, and a gateway's tiles are scattered. Modelled mirrors: 61,000 before the surge and 111,000 in it, against 13,000 and 70,000 for ideal k-d areas |
| Areas from the split tree | Not built. The tree follows the avatars, so the surge would move every area, and it knows nothing before the first splits |
| Each gateway divides by the logins that it has been offered | Not built. Two gateways would disagree by about one share (calculated), and send one group's members to different targets |
| **Ranges of a Z-order curve, from advertised quantiles** | Chosen. 32 integers an advertisement, no coordinator, and all gateways agree. The low bits of a key hash the group, so logins at one point spread too |

The redirect follows the login instead of preceding it, because only then is a saved position known. It costs one more `Attach`. The first connection stays as a standby.

A key is fixed at a session's start. With present positions, the surge would put 13% of all sessions on one key range, and shift the ranges of all gateways by up to 16 shares.

## Measurements

`AreaLoginModelTest` feeds the real policy the 460,005 logins of `headliner.json`, 15,000 a second, at 120 random gateways. Advertisements are 1 to 2 s old. It counts a mirror as all
avatars within 128 m of a session, which is more than a view needs in a dense town. One seed:

| Rule for moving established sessions | Moves | Largest mirror at 30 s; at 50 s | Sessions per gateway |
| --- | --- | --- | --- |
| Outside the own range by an eighth of it | 171,000 by 77 s, and still 1,800 a second | 107,000; 87,000 | 3,331 to 4,404 |
| **Outside by 1.5% of all sessions, or either gateway is off its share by 20%** | 32,561, nearly all by 17 s | 35,800; 35,800 (mean 14,100) | 3,267 to 4,511 |

The first rule was a wrong guess: that a range is known to a fraction of its width. The quantiles of the first 30,000 logins differ from the final ones by over a share, so most sessions
were "misplaced" on a neighbour of their gateway. That costs a mirror almost nothing, but those moves used the pace that the 250 scattered sessions of the first two seconds needed.

With the chosen rule the largest mirror in the surge is 91,000 (mean 72,100). After two gateways fail and return, 11,400 moves restore the loads to between 2,941 and 4,657 in 45 s.

## Costs and what is open

- Nearly every login of a large pool makes its second TLS handshake at once, instead of up to 30 s later.
- Standbys are still drawn from all gateways. A failed gateway's area is then mirrored by up to 64 others until it returns.
- Affinity decays as avatars travel. Only new logins and resumes restore it.
- A group that stands on the border of two tiles can be divided between two gateways.

## Real processes

`./throng run scenarios/headliner-ramp.json --scale 0.04 --nodes 8 --gateways 6 --tls --node-capacity 4000` at 86069ca4, with 18,405 bots that log in at random gateways. No run had a refusal, or a violation of P1 or P2.

| Seed | Verdict | Worst-window p99, ms | Steal, s | Largest mirror before the surge |
| --- | --- | --- | --- | --- |
| 64537 | Pass | 97.5 | 2 | 4,878 |
| 82543 | Void | 1,712 | 145 | 4,676 |
| 57073 | Void: a stall of 1 s at 276 s, which hit the bots too. Its cause is unknown | 609 | 5 | 4,788 |

## The exact rules in 0.4.0

A gateway [mirrors](../docs/views.md) what its sessions can see, so from 2,000 sessions on a pool divides the world among its gateways. Clients still need only one address.

| Step | Rule |
| --- | --- |
| Key | A session's key is the Z-order index of the 82 m tile on which it started, followed by a hash of its group. It does not follow walks or teleports |
| Ranges | Each gateway advertises 32 quantiles of its keys. Once a second, each divides all keys into ranges whose sessions are proportional to `session-capacity`. A failed or draining gateway keeps its range for 15 minutes |
| Login | After the avatar has come online and before any view exists, the login is redirected once to the gateway of its range, or to the nearest one with room. It is served here if the client has not left after 500 ms |
| Room | A gateway has room up to its measured and its usable capacity, and up to 120% of its share plus 100 sessions |
| Moves | About 20 sessions a second leave a gateway for that of their range, group by group: those that are 1.5% of all sessions away from its own range, and those whose move levels the loads. None moves from or to a gateway with 50 ms of work or delay |

Areas affect only cost and latency. When everybody teleports, mirrors grow until new logins replace those sessions. The counter `areaRedirects` counts the redirected logins.
