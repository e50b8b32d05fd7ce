# Journal

One file for each design decision, with the options that were tried and their numbers. The files describe their time; [docs/](../docs) describes the product.
[bugs/](bugs/README.md) has one file for each bug that was analysed.

Many entries end with a section such as "The exact rules in 0.4.0", which has the thresholds and formats that the manual leaves out.
"The contract" is the specification whose promises [docs/guarantees.md](../docs/guarantees.md) states.

## Start here

These decisions shaped the most:

| Decision | Entry |
| --- | --- |
| Every tick is a log entry, in a Raft that tolerates old and empty disks | [own-raft.md](own-raft.md) |
| Splits, merges and drains are one operation on the leaves of a tree | [one-placement-operation.md](one-placement-operation.md) |
| A session stays on its gateway, wherever its avatar goes | [stationary-gateway.md](stationary-gateway.md) |
| A gateway receives only the cells that its clients can see | [cell-subscriptions.md](cell-subscriptions.md), [area-logins.md](area-logins.md) |
| Servers learn of each other by gossip, and keep time with their neighbours | [gossip.md](gossip.md), [neighbour-time.md](neighbour-time.md) |
| Lateness must not add work | [gateway-overload.md](gateway-overload.md) |

## The main job

- [Runs of the main job on separate machines](full-size/attempts.md)
- [The next limits](full-size/limits.md)
- [The main job at full size, at 7b2b9d14](full-size/baseline.md)
- [Where the time goes](time-by-phase.md)
- [Runs on separate machines](separate-machines.md)
- [The stationary gateway](stationary-gateway.md)
- [Avatars per core](throughput.md)
- [Benchmark history](benchmark-history.md)
- [Where a tick's time goes in a market](tick-timeline.md)
- [Times of the operations besides movement](operation-times.md)
- [Nodes and bots on disjoint CPUs](cpu-assignment.md)

## Replication and storage

- [Our own Raft instead of MicroRaft](own-raft.md)
- [The shared write-ahead log](write-ahead-log.md)
- [Fault testing of replication](replication-faults.md)
- [What the state hash covers](state-hash.md)
- [Old world formats in one package](format-migration.md)
- [Splitting home shards](home-splits.md)
- [Where stored avatars live](stored-avatars.md)
- [Cluster creation, and living without ZooKeeper](cluster-creation.md)
- [Online backup](online-backup.md)
- [A restore's identity](restore-identity.md)
- [Removing nodes, and reporting shards that cannot commit](node-removal.md)
- [Two processes with one node identifier](duplicate-processes.md)

## Nodes and placement

- [Split trees: where to cut, and when to stop](split-trees.md)
- [One placement operation](one-placement-operation.md)
- [Placement: ablation and seed sensitivity](placement-ablation.md)
- [Placement at full size](placement-at-full-size.md)
- [One populated region per node](area-pooling.md)
- [A pool of spare regions](pooled-regions.md)
- [Parking: giving nodes back without giving up the cuts](parking.md)
- [Moving avatars between live regions](live-migration.md)
- [Admission, and landing a rush](admission.md)
- [Time from neighbours only](neighbour-time.md)
- [Gossip instead of ZooKeeper](gossip.md)
- [A relay around broken links](link-relay.md)
- [When every node is late](late-clusters.md)
- [A node's threads and sockets](node-threads.md)
- [From a node's tick to its last frame](node-tick-path.md)
- [When input batches leave](input-batches.md)
- [A crowd's cost for nodes and gateways](crowd-fan-out.md)
- [Where a node's time goes](node-profile.md)
- [What a node does when, within a tick](tick-schedule.md)
- [The speed limit after an outage](outage-credit.md)
- [A node's JVM: compiler, collector and cold start](jvm-options.md)
- [Logins that advance on events](login-events.md)
- [Warming a server up](warm-up.md)
- [The demo on two cores, and cold JVMs](demo-and-cold-starts.md)

## Gateways and views

- [Area logins](area-logins.md)
- [Cell subscriptions](cell-subscriptions.md)
- [One stream per group](group-streams.md)
- [Views: per-client lists over an entity-ordered mirror](views.md)
- [View speed: flat arrays on both sides, and no sharing per tile](view-speed.md)
- [Views: fewer cache misses, and cheaper late views](view-cache-misses.md)
- [The flat view path](flat-view-path.md)
- [WebSockets in stages, and what remains of a session-tick](session-stages.md)
- [A session thread's wake-ups, pages and cheers](session-wake-ups.md)
- [Packed view frames](packed-frames.md)
- [Dating view frames at the client](frame-age.md)
- [Position leaks through offers and cursors](position-leaks.md)
- [The transport half of the session path](session-path.md)
- [A gateway's CPU beside its views](gateway-cpu.md)
- [The WebSocket's TLS path](tls-path.md)
- [Encrypted UDP for native clients](udp.md)
- [The gateway process](gateway-process.md)
- [Leases for gateways, and where they meet for voice](gateway-membership.md)
- [Gateway health, balancing and capacity](gateway-health.md)
- [Losing and restarting gateways under load](gateway-loss.md)
- [Slow gateways](slow-gateways.md)
- [The shedding budget](shedding-budget.md)
- [Overloaded gateways](gateway-overload.md)
- [Starved nodes](starved-nodes.md)
- [A server's return](server-return.md)
- [Inputs behind a slow leader and a slow gateway](slow-leader-and-gateway.md)

## Sessions and clients

- [Sessions: one way to change connection](session-protocol.md)
- [Sessions in long outages](sessions-in-outages.md)
- [Client failover: ask before switching](client-failover.md)
- [Resumption tickets](resumption-tickets.md)
- [Recovery when a thousand clients fail over at once](mass-failover.md)
- [Slow and stalled client links](slow-links.md)
- [Which login token decides](token-order.md)
- [The TypeScript client and the pages](typescript-client.md)

## Studios and operations

- [Settings that change while the cluster runs](settings.md)
- [The event feed](feed.md)
- [Shared objects, blocks and cues](objects-and-cues.md)
- [The studio's requests](admin-requests.md)
- [Access areas and commands](access-areas.md)
- [Ground objects expire](object-expiry.md)
- [Changing the rules jar](rules-versions.md)
- [Zones](zones.md)
- [Doubling a cluster during a surge](scaling.md)
- [Faults that only a real deployment meets](deployment-faults.md)

## Testing

- [The load generator](load-generator.md)
- [What a bot costs](bot-cost.md)
- [The bots' cold start](bot-cold-start.md)
- [A soak with surges, logouts and faults](soak.md)
- [Why the bots lagged in the soak](soak-lag.md)
- [Checking 28 million updates a second](history-checker.md)
- [Bounding the checker's excuses](checker-excuses.md)
- [Review of the changed checks](check-review.md)
- [The independent check](independent-check.md)
- [Planted bugs](planted-bugs.md)
- [The size of `gateway`](gateway-size.md)
- [Findings of the models and the simulator](simulator-findings.md)
