# The replacement of a hung node did not join

Found by the operations tester, a model. A node's process hung, and its host name was moved to a replacement, which stayed unready for as long as the hung process existed.

## Cause and fix

Peers resolved a name again only when a connection closed, and the hung machine's kernel kept theirs open. They now resolve the names of open connections every 5 s, and close one whose address
the name no longer has. A failed lookup changes nothing.

The detection of two processes with one host name did not cure this: the script still failed after it. Reconnecting at the replacement's handshake was rejected by reading, since a cached lookup leads back to the hung process.

## Tests and cost

`PeerNetworkTest.followsHostNameWhileTheOldConnectionIsOpen`. Each server makes one DNS query per connected peer in each period of the JVM's cache. A wrong DNS answer now also breaks open connections.
