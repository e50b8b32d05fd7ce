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

## The exact rules in 0.4.0

### Leases

A gateway takes no part in [gossip](../docs/network.md#gossip). It holds leases on nodes, and each of them sends it every change, as to
a gossip peer. A dedicated gateway holds three, in different failure domains, so two failures delay no change of leader. It starts from the founders
and the registry. An embedded gateway holds one, on its own node.

| Event | Effect |
| --- | --- |
| A new lease | The node sends its whole directory, and then numbered batches |
| Every 250 ms | The gateway renews the lease, and the node answers with the number of its last batch |
| A missing number | The gateway starts a new lease on that node, at most every three renewals |
| Four unanswered renewals | The gateway moves the lease to another node |
| A node holds over two leases, and another at least two fewer | The gateway moves one lease, about every 2 s and only while all three are healthy |
| The gateway remembers a run of a server that its nodes do not, as after a restart of all nodes | It reports that run. A later run then advertises itself with a greater sequence, and a gateway that has gone is suspected |
| No node has answered for 3 s | The gateway is not ready |

A gateway tells its clients [whether it is connected](../docs/gateways.md#failover) to the cluster.

### Advertisements

Each renewal carries the gateway's advertisement: its addresses, whether it drains, its session count, capacity, [usable capacity and lateness](../docs/gateways.md#balancing), and its lease nodes. Nodes forward it when
it changes. Placement, relays and replication see only nodes.

| Event | Effect |
| --- | --- |
| The lateness changes by 10 ms and by a quarter | Advertised within 50 ms |
| The session count or the usable capacity changes by 3% of the latter | Advertised with the next renewal |
| It changes by less | Advertised within 250 ms times the gateway count |
| A lease node has had no renewal for 1.5 s | It floods a suspicion of the gateway |
| All of a gateway's lease nodes are suspected | So is the gateway. For an embedded one, this takes 2 s |
| A suspicion is not refuted within 300 ms | The gateway is no longer a standby candidate |
| It is not refuted within 15 minutes | Every server removes the entry |

Regions restart their logout timeouts while a dedicated gateway is lost and no gateway is live, or while lost nodes and dedicated gateways number three or more.
A gateway counts as lost until its entry is removed, unless it was draining.

### The path of a voice frame

A group's home shard tells the gateways that subscribe to its [stream](../docs/home-shards.md#group-streams) of each other, and no frame passes through it. They keep their peers while it fails over; a member that moves to a new gateway meanwhile is heard again afterwards.

1. The speaker's session thread encodes a frame once, and queues it without waking another thread.
2. 2 ms before each tick, the gateway sends one batch to each gateway that has listeners.
3. Each gateway appends the frame to the group's `VoiceLog`, which keeps it for a second.
4. A listener reads that log when its view frame leaves. It takes the frame if that listener's roster lists the speaker, and its avatar's latest version is still online and in the group.

The last 150 ms are replayed to a session that resumes and to a gateway that is new to the group. A resumed speaker's frames wait for one further batch, so
that they do not overtake those of its previous gateway. A drain therefore loses no frame. A gateway that fails loses those that it has not yet sent.
