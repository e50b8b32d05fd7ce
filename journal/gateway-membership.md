# Leases for gateways, and where they meet for voice

## Problem

A gateway got its directory from its own node, through a queue that loses nothing, and a group's voice rendezvous ran in the gateway of a home shard's
leader. A dedicated gateway has no node, and a leader may have no gateway.

## The directory

Only the last option was built; the others were rejected on paper.

| Option | Drawback |
| --- | --- |
| Gateways join the gossip overlay | News between nodes would pass through the busiest processes, and gateways would need the logical clock |
| One lease, moved after a timeout | If the lease node is the failed leader, the timeout adds to the recovery time |
| **Three leases at once** | A gateway receives each advertisement three times |

An embedded gateway uses the same protocol with one lease, so a node needs no setting to run without one. An advertisement names its lease nodes. That tells a
restarted node which gateways to monitor, and tells every node when a gateway has failed together with all its monitors. Both sides count renewals
or checks instead of time, so a stall expires nothing.

The probe behind `Pong` used to ask other gateways. The last of three gateways would then have stopped answering its clients, so it asks nodes.

## Voice

`GatewayVoiceTest` in virtual time, with a frame every 25 ms: the longest interval between the send times of two received frames.

| Design | Gateways join, drain and stop | Two of five gateways are killed |
| --- | --- | --- |
| One rendezvous host | 850 ms | 2,050 ms |
| Three hosts, without the delay of a resumed speaker | 50 ms | at most 100 ms |
| Three hosts | 25 ms | at most 100 ms |
| **The group's home shard** | 25 ms | at most 100 ms |

With one host, a member that moves to a gateway that is new to its group stays unknown until the host's failure is detected. Three hosts triple the
presence traffic, but need no detection.

Three hosts lost at full size. With several hundred groups, each gateway sent a presence message to each of the 143 others in the same millisecond of every second. Each also cost a link
acknowledgement and two of TCP: about 570 packets a second each way (calculated), although nearly no group spanned gateways. The home shard already knew each group's gateways from
their subscriptions to its stream, so it now lists them, and the hosts are deleted. The cost: a member that moves while its home shard fails over is unheard until that ends.

Batches made a new reordering possible: a migrating speaker's old and new gateway send in the same tick, and a client drops the frame that arrives out of order.
The new gateway now holds that speaker's frames for one further batch.

The first version of the test put a member of each group on every gateway, and its kills passed with one host. A resume must reach a gateway that is new to the group.
