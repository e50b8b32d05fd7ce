# A gateway that outlived all nodes hid a total outage

**Found by** the operations tester, a model.

**Symptom.** All five nodes were killed, and two returned, so no shard could commit. The dedicated gateway answered `/health/cluster` and `/ready` with 200, and no critical alert fired.

**Cause.** The gateway kept its advertisements from before the outage, which named live, committing leaders. The restarted nodes knew nothing of those shards or of
the missing nodes' runs, so nothing replaced them.

**Fix.** The gateway records which shards each leased node has advertised to it, and counts a shard that none of them knows as unavailable.

**Rejected.** Removing such a shard from the directory would hide it from the list of unavailable shards. Trusting one node's directory would make a gateway unready whenever a leased node restarts.

**Test.** `GatewayMembershipTest.gatewayThatOutlivesAllNodesReportsShardsAsUnavailableUntilTheyRecover`, which failed without the fix.

**Cost.** A gateway holds the shards' identifiers three times.
