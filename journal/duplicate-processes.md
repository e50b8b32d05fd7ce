# Two processes with one node identifier

## Problem

Both became ready. It was also unsafe: a replica that had counted once counted for the rest of its run. In `DuplicateProcessTest`, a paused
original completed one quorum while its replacement completed another, and the shard diverged.

## Safety

A vote counts only from the nonce in the candidate's membership. A follower that stores a membership with another nonce draws a new one.
Checking nonces on the leader instead was rejected: a returning process would count toward the entry that names it again.

A copied disk that is started inside a partition with two other replicas is indistinguishable from a rolled-back node with two dead peers.
That is three failures including a rollback, and can still fork.

## Which process exits

| Option | Verdict (by reasoning; only the last was built) |
| --- | --- |
| A ZooKeeper lock | A restart waits for the session timeout, and needs ZooKeeper |
| A generation number on disk | A copy has the same, and an empty disk has none |
| The newer process stays | Two supervised processes stop each other for ever |
| The older process stays | A resumed original with an old disk stops its replacement |
| The longer uninterrupted contact with peers stays | Chosen |

Peer messages are addressed by identifier, so one of the two may hear nothing. A peer that sees the address change therefore asks both admin ports.

The first version stopped the wrong process when the original was frozen with SIGSTOP. Its connections stayed open, so peers never sent to
the replacement, which was still unready after 20 s. Peers now reconnect when a handshake names another address.
