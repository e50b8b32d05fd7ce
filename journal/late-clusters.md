# When every node is late

## Problem

[1,000 nodes with 0.28 CPUs each](full-size/limits.md) stayed saturated before their first login. Each had 770 connections, and sent hundreds of probes a second.
Every reaction to one late peer was cheap, but all peers were late, and several reactions grew with the cluster.

| Reaction | Why it grew |
| --- | --- |
| A search for a relay | After four rounds it drew from all nodes, and each draw opened two TLS connections |
| An election | It is flooded, so each node sent a batch to each peer for the elections of all others |
| A late supplier of gossip | A node changes its subscription on every peer, twice, and both ends scan their directories |
| A node that is not serving yet | It read and parsed the definition, with all founders, from ZooKeeper every second |

## Changes

- **Relays come from a bounded set:** the sender's own peers, and the other end's replicas. A peer that only some unrelated node reaches is no longer found from this end.
- **Timeouts follow the common lateness** (`AdaptiveTimeout`). A link's search starts after 150 ms plus 32 times the mean by which the component's last 64 acknowledgements exceeded that.
  A supplier is late after 170 ms plus 32 times the node's own mean [staleness](gossip.md#a-supplier-that-receives-nothing). Both stop at 600 ms.
  The price is that a link which breaks just after stalls is relayed later, by up to 56 ms for each stall.
- **Floods share batches** beyond a burst of 64 and 10 a second for each peer. News of a leader then waits up to 100 ms a hop.
- A node assigns spare regions only if it has one or needs one, recomputes its trees only if liveness has changed, and reads the definition only if that has changed.
  Finding a shard or a node's replicas takes constant time. These have no gain of their own that was measured.

## Measurements

`LateCluster` simulates 300 idle nodes that each run for 50 ms and pause for 120 ms, on average. The pauses do not depend on the work, so it shows the work and not the feedback.
Each row is one run of 15 s, and has the mean of a node.

```sh
MAIN_CLASS=dev.throng.simulation.LateCluster simulation/crowd-run 300 120 15
```

| | Connections used | Packets/s | Of those: gossip batches; relayed; subscriptions and replies | kB/s | Elections/s |
| --- | --- | --- | --- | --- | --- |
| No pauses | 14 | 279 | 120; 0; 0 | 8 | 0 |
| Before | 93 | 1,026 | 657; 170; 79 | 203 | 0.67 |
| All changes but the timeouts | 75 | 573 | 216; 159; 78 | 193 | 0.69 |
| All changes but the shared batches | 74 | 885 | 667; 77; 36 | 164 | 0.69 |
| **All changes** | 64 | 378 | 214; 32; 36 | 146 | 0.69 |
| The same with a failure timeout of 500 ms | 53 | 215 | 73; 17; 37 | 13 | 0 |

The bytes that remain are floods of elections, and they still grow with the cluster. A dense cluster therefore needs the longer failure timeout.

The wrong guess was that relays were the main cost. They explain the connections, but floods were most of the packets. A factor of 8 for the timeouts left 60% of the relayed packets,
since most acknowledgements are timely even then. An idle node's CPU time did not change measurably: 4.5 ms/s before and after, with 200 nodes.

## Options for a dense test cluster

```sh
THRONG_WARM_UP_SECONDS=0 THRONG_FAILURE_TIMEOUT_MS=500 \
THRONG_NODE_JAVA_OPTIONS='-XX:ActiveProcessorCount=2 -Xmx1g -Xms512m -Xmn256m -XX:TieredStopAtLevel=1 -XX:-UseZGC -XX:+UseSerialGC'
```

In a profile of the saturated run, C2 had 21% of a node's CPU time and ZGC 13%. With these options, each of seven real nodes with TLS on a loaded machine took 6.6 CPU-seconds to become ready, 0.11 CPUs while idle, and 640 MB.

With the changes and such options, 1,000 nodes [formed in 72 s](full-size/limits.md). A profile of one of them is flat:

| Part | Share |
| --- | --- |
| `node-io`, for about 300 writes a second. Half are Raft's, mostly heartbeats of idle regions, and most others gossip's | 36% |
| Gossip on the world thread | 9% |
| Periodic passes over all nodes or shards: planners, slowness, health, addresses and `peers.json` | About 12% |
| Resolving the peers' host names every 5 s | At least 1% |

The next step would be fewer heartbeats for a region without entities.
