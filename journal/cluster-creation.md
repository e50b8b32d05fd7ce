# Cluster creation, and living without ZooKeeper

## Problem

A cluster must be created exactly once. Five of its nodes also embed ZooKeeper, so a wipe removes a node's knowledge of the cluster and a
ZooKeeper member's together, and a power cut stops both. A second definition would mean a second world.

## Options

| Option | Why not |
| --- | --- |
| Read the definition from ZooKeeper on every start | A restart would wait for an election, and ZooKeeper's data would be irreplaceable |
| Create the cluster from the first N nodes that register | N new or wiped nodes and an empty ZooKeeper would create a second one |
| Every node watches the registry | N² reads while 1,000 nodes start |

## Decision

The founders are nodes 1 to N, and node 1 creates the definition when all of them have registered. Each node fsyncs the definition before its world
starts, and a node that has one republishes it **before** it registers. So whenever any founder still has its disk, the definition exists by the time
that the founders are complete. Only the loss of every founder's disk and of ZooKeeper's data creates a second cluster, and the peer handshake keeps
the two apart.

All of ZooKeeper's data is thereby disposable. An embedded member whose database does not load deletes it, and backups omit it.

A node reads at most eight unknown registry entries per round and leaves the rest to gossip. The console does not read ZooKeeper either: `/api/cluster`
asks the nodes, so it works during the outages in which it is needed.

## Faults without root

- **Partition.** Dropping messages in the transport would not cover clients, and dropping a client's frames would make a gap that TCP never makes.
  A handler next to the socket withholds reads, flushes and closes instead, and releases them on healing. ZooKeeper's own sockets are out of its reach,
  so the embedded member is stopped for the duration. TCP handshakes still succeed, unlike in a real partition.
- **A killed launcher.** A node that watched its standard input could not exit while paused by SIGSTOP. Each node has a shell process that holds a
  pipe from the launcher and sends SIGKILL when it closes.

## Founders with new addresses

A backup of six nodes, restored on other addresses, worked. After node 6 was removed, a restart of the other five stayed unready for five
minutes, twice, with no peer connection. The definition's founders enter the directory as live, and an isolated node suspects nobody. So the
registry's entries for them were skipped as known, and the old addresses were copied back twice a second. Node 6 had hidden this: it was no
founder, so the others read its entry. Only nodes that have advertised themselves now count for either purpose. The same five data
directories then came up with their avatars intact. `AddressChangeTest` restores a backup on other ports.

## Replacing certificates

The three rolling restarts of `docs/security.md` had never been run with a client outside the JDK. In the second, `curl` and Node.js refused every
restarted node: both authorities had the name `CN=Throng cluster authority` and no key identifier, and OpenSSL tries only the first of a name. Each
authority now has a unique name and a key identifier, and `openssl verify -x509_strict` accepts the new certificate against a file with both.
