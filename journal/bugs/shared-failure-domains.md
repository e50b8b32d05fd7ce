# Shards stayed in fewer than five failure domains

**Found by** the operations, storage and backup testers, all models, separately: after a power cut with two late nodes, a replaced machine, a changed `failure-domain`, and a
restore onto fewer machines. Shards acknowledged grants from two domains, counted as healthy, and were never repaired.

**Cause.** Domains were compared only when a member was chosen, and from the directory, which forgets absent nodes at a full restart. Commits and health counted nodes.

**Fix.** Each batch of Raft messages (version 2) names its sender's domain, so a leader knows the domain of the very process that acknowledged.

- The leader applies an entry only once voters in three domains have fsynced it. A new leader serves only once that holds for its first entry, and so for all earlier ones.
- Only one voter of each domain is listed as healthy, so the metric, the console and the runbook's checks report the shard.
- A voter that shares its domain is replaced as soon as a domain is free. Nothing is stored, so this also repairs shards that earlier releases left behind.

Raft's commit still counts nodes. If it needed three domains, a shard in two could not commit the membership change that repairs it.

The first attempt put the domain into each acknowledgement. `ResourceLimitTest` refused that: idle shards sent 53,840 bytes a second, against its limit of 51,200.

**Tests.** All six cases of `FailureDomainTest` failed without the fix. The simulated cluster's ledger now checks the domains of every entry that a leader applies, and the fault
campaign has a second mode in which nodes restart in random domains.

**Cost.** The domain's name in each batch. A shard whose reachable voters span two domains now stops serving, where it used to acknowledge.
