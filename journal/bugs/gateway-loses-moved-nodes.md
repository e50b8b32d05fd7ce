# A running gateway never found nodes that had all moved

**Found by** the operations tester, a model.

**Symptom.** All nodes restarted at new addresses, as pods do. The dedicated gateways stayed unready until they were restarted too, and their sessions expired.

**Cause.** A gateway learns of failures only from nodes, so its directory kept every node as live at its old address. The registry reads only the entries of nodes
that are not live, and the directory's addresses replaced any others twice a second.

**Fix.** A gateway that has heard no node for 3 s counts none as live, so it takes their addresses from ZooKeeper.

**Test.** `AddressChangeTest.runningGatewayFindsNodesWithNewAddressesThroughRegistry`, whose second login timed out without the fix.

**Cost.** A disconnected gateway reads up to eight ZooKeeper entries a second.
