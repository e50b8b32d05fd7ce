# A gateway that outlived all nodes reported unavailable shards

Found by the operations tester, a model. After a restart of all nodes, the gateway's `/health/cluster` stayed at 503 in a healthy cluster.

## Cause and fix

A run's advertisements start at sequence 0, and exceed an earlier run's only when another node remembers that run. Only the gateway did, and it rejected them. It now reports the
runs that its nodes contradict or lack (`UnconfirmedRuns`). A restarted server then raises its sequence as usual, and a gateway that has gone is suspected.

Letting a lease's directory replace the gateway's entries was rejected by reasoning: boot nonces have no order, so a lagging lease would bring an old run back.

## Test and cost

`GatewayMembershipTest.gatewayThatOutlivesAllNodesLearnsEveryLaterRun`. One more message in peer protocol 7, sent for at most 10 s after such a conflict.
