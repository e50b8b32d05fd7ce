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

## What is not flat

Every node still receives every change once per overlay peer, and stores every advertisement. A home shard's leader talks to every region that logs
an avatar in or receives one; the limit of 64 home shards is kept because it bounds the reverse, a region's peers.
