# ZooKeeper's deleted definition was not republished

Found by the operations tester, a model. After `deleteall /throng`, a new gateway waited for ever, and a wiped node 1 founded a second cluster beside four running founders.

## Cause and fix

Nodes published the definition once per ZooKeeper session, but their entries in every round. They now watch the definition and check it in every round. An entry also says whether
its node has data, and node 1 founds no cluster while one does, or while its own directory has replicas.

## Tests and cost

`NodeRegistryTest.republishesDeletedDefinition` and `JoinPolicyTest.createsNoClusterBesideData`. Each server reads the definition every 10 s.
By reasoning, a second cluster remains possible if all founders and ZooKeeper lose their data at once, and node 1 is quicker than any other node to reach the new ensemble.
