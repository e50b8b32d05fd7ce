# Gossip instead of ZooKeeper

## Problem

Every node needs the shards' leaders, the split tree and the nodes' loads. The design published them in ZooKeeper, with peers' redirects as a
faster second path. But failovers and splits must go on without ZooKeeper, so the second path had to be complete, and the first was then a
duplicate that the simulator could not run. It was never built.

## Options

Bytes that a node sends per second, replication included, with 256 avatars: `simulation/crowd-run scenarios/steady-field.json NODES 0.01 3000 1 10`.

| Design | 100 nodes | 300 nodes | 1,000 nodes |
| --- | --- | --- | --- |
| Flood every advertisement every 0.75 to 3 s; a node is dead after 3 s without one | 186 kB | 665 kB | not run |
| **Flood only changes** | 10.4 kB | 9.9 kB | 9.6 kB |

Repetition had done two other jobs, and each needed a replacement.

- **Liveness.** Overlay peers exchange heartbeats, and flood a suspicion after 2 s of silence. As in SWIM, it takes effect only if the node does not
  refute it, here within 1 s. Without that delay, healing a partition would show each side the other's suspicions of its own healthy nodes.
- **Repair.** A periodic hash of the directory would differ whenever a change is in flight. Instead each batch counts its sender's floods, and a gap
  starts an exchange of versions.

The first overlay chose peers by position among the live nodes, so one death changed the long links of most nodes, and each new link would now need
that exchange. Positions now count dead nodes too.

Scaling the repetition interval with the cluster would have been a one-line change, but a death would then take most of a minute to notice at 1,000 nodes.

## Broadcast trees and deltas

The figures above are for a quiet cluster. During the headliner's logins every node's load changes several times a second, and each of 600 nodes sent
each whole advertisement to 12 peers.

| Option | Outcome |
| --- | --- |
| Plumtree | Not built: announcing a 5-byte version to 11 lazy peers costs more than a delta, and one shared tree loads its inner nodes most |
| Trees that the sender computes | Not built: sender and receiver must agree on the membership, or a change is lost unnoticed |
| **Receivers subscribe by origin, along shortest paths** | Chosen. Batch numbers detect losses as before, and an origin that nobody has pruned is flooded |
| A delta per field | Not built. DEFLATE with the predecessor as its dictionary needs no code for new fields, and handles insertions into lists |

Leader changes are still flooded, because the failed leader is also a relay. In `DisseminationTest`, with 100 nodes, 1 ms links and two nodes just killed, they reach every
node within 25 ms, and coverage within 450 ms; without the failures coverage takes under 200 ms. Flooding had no such delay after a failure, which is the price.

| Nodes, gateways | Avatars at the end | CPU, ms/s | Peers: mean, maximum | Control kB/s: mean, maximum | Control messages/s |
| --- | --- | --- | --- | --- | --- |
| 600, 100, flooding | 151,718 | 21 | 44, 212 | 529, 840 | 266 |
| 16, 3 | 3,840 | 13 | 9, 11 | 4, 5 | 69 |
| 64, 11 | 16,019 | 11 | 16, 34 | 6, 16 | 94 |
| 250, 42 | 63,735 | 14 | 30, 115 | 14, 37 | 122 |
| 600, 100 | 151,841 | 17 | 44, 209 | 25, 70 | 149 |
| 1,000, 167 | 252,439 | 20 | 42, 299 | 37, 100 | 157 |
| 600, 100, all 30 s | 457,943 | 23 | 51, 276 | 28, 75 | 165 |

These are single runs of the first 10 s, as `docs/gossip.md` describes. Trees and deltas were measured only together. By the peer count, trees explain at most 12 of the factor of 21.
Control traffic still grows with the cluster's rate of changes: the busiest of 1,000 nodes reaches 100 kB/s. Beyond that, loads would have to be aggregated.

With random lease nodes the busiest of 600 sent 105 kB/s, since each lease costs a copy of all changes. A real gateway also took its leases before it knew any node but the
founders, so five founders would have fed all gateways. Gateways now move leases from nodes with more than two, which gives the 75.

## A supplier that receives nothing

In `ROAMING` seed 1400759, a node could send but not receive. Its heartbeats arrived in time, so its peers kept it as their only supplier of some origins. A gateway missed a region's new cells, and its views lacked objects for 4 s.

| Option | Outcome |
| --- | --- |
| Two suppliers for each origin | Not built: twice the routine traffic, and two failures can hit both |
| A heartbeat echoes the receiver's last one | Not built: it misses a supplier that hears only its own subscriber |
| A heartbeat lists the origins whose supplier is late | Not built: one late node would change the subscriptions of its peers' peers |
| **A heartbeat has its sender's staleness** | Chosen. That is the median age of the peers' latest batches, by their send times, less one interval |

A node with no staleness hears at least half of its peers in time, and replaces a late supplier itself. Any other counts as silent for that long.
Peers are compared with the most current one, so a staleness that all share changes nothing. The seed passes, and `DisseminationTest` has three cases that failed before: a relay that receives nothing, one that hears one peer, and one whose input is 2 s late.

## What is not flat

Every node still receives every change, and stores every advertisement. A home shard's leader talks to every region that logs
an avatar in or receives one; the limit of 64 home shards is kept because it bounds the reverse, a region's peers.

## The exact rules in 0.4.0

### Dissemination

| Change | Sent to | Encoding | Longest wait per hop |
| --- | --- | --- | --- |
| Leader, membership, suspicion, drain | Every peer | Whole | 3 ms, or 100 ms [during continuous floods](late-clusters.md) |
| Leaves | The children in the origin's tree | Delta | 3 ms |
| Grown coverage, performers | The same | Delta | 30 ms |
| Load | The same | Delta | 100 ms, with the heartbeat |

For each origin, a node subscribes to one peer on a shortest overlay path to it, so it receives each routine change once. A delta is the advertisement
compressed with its predecessor as the dictionary, and has a checksum.

### Failures

| Event | Effect |
| --- | --- |
| A missing batch number, a new link, or a delta that does not apply | The node sends its versions, and gets everything newer |
| A peer is silent or stale for 170 ms, or up to 600 ms [if most are](late-clusters.md) | The node subscribes to that peer's origins on all its peers, and gets what it has missed. Routine changes are up to about 300 ms late |
| A peer is silent for 2 s | It is suspected, and counts as dead unless it refutes that within 1 s. This decides placement only; [failover](../docs/replication.md#failover) is faster |
| A node hears nobody for 3 s | It suspects nobody. It probes one node outside its overlay every 100 ms, and exchanges heartbeats with any that it hears until it has a running peer |
| All nodes restart | Each starts with the founders and the nodes in its `peers.json`. A decommissioned node starts as suspected, which a new node with its identifier refutes. That refutation is stored too, and outranks the removal in an outdated file |

### Cost per node

These are simulated nodes during the first 10 s of the logins of `headliner.json`, at a scale of nodes / 600, on one seed. The last row is from:

```sh
THRONG_JAVA_OPTIONS='-Dgateways=100 -DintervalSeconds=1 -DminStep=80 -DcpuTime=true' \
  simulation/crowd-run scenarios/headliner.json 600 1 3000 1 30
```

| Nodes, gateways | Avatars at the end | CPU, ms/s | Peers: mean, maximum | Control kB/s: mean, maximum | Control messages/s |
| --- | --- | --- | --- | --- | --- |
| 16, 3 | 3,840 | 13 | 9, 11 | 4, 5 | 69 |
| 64, 11 | 16,019 | 11 | 16, 34 | 6, 16 | 94 |
| 250, 42 | 63,735 | 14 | 30, 115 | 14, 37 | 122 |
| 600, 100 | 151,841 | 17 | 44, 209 | 25, 70 | 149 |
| 1,000, 167 | 252,439 | 20 | 42, 299 | 37, 100 | 157 |
| 600, 100, all 30 s | 457,943 | 23 | 51, 276 | 28, 75 | 165 |

- A maximum is one node's worst second. Peers are the nodes that a node sends to within a second.
- Control traffic is sent gossip, clock samples and the directory feed to gateways, with the 28-byte packet header and without TLS and TCP headers.
- The gateways are synthetic, with balanced leases, and all nodes are founders. Region streams, sockets and the cluster's start are not included.
- CPU is the world component's, replication included, on an overloaded shared virtual machine. It shows the trend only, and the first row includes JIT warm-up.
