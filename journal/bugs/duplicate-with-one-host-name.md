# Two processes with one node identifier and one host name both ran

Found by the operations tester, a model. A node was replaced under its DNS name while the original ran. Neither exited, and the original opened over 1,500 peer connections in a minute.

## Cause and fix

All three checks compared address strings, and then asked the admin port at that address. Now a peer counts how often two boot nonces replace each other's connection. After six
switches over 2 s it tells each process of the other, on that process's own connection, and the usual precedence decides.

One switch back would not do: connections of an exited process can wait in the backlog, and would stop its successor. Asking the admin port at the socket's remote address was rejected, since the certificate does not name it.

## Tests and cost

`RunAlternationTest` and `PeerNetworkTest.tellsTwoProcessesWithOneIdentifierOfEachOtherOnTheirOwnConnections`. The handshake has one more field. For those 2 s, messages of that node are lost at random.
