# A restore's identity

## Problem

The archives of one backup shared no identifier. Restored nodes elected a world from pairwise boot nonces, majorities and wall clocks, and then deleted their replicas or isolated themselves on that evidence.
Each fix in [bugs/](bugs) narrowed one case and left another; five were still open.

## Decision

`plan-restore` draws the cluster identifier, and lists the SHA-256 of each archive. `restore` writes it into the directory, so the peer handshake does the rest. The one comparison of boot nonces that remains is in
`plan-restore`, where it refuses and names two files.

ZooKeeper still holds one definition, for empty nodes and gateways. Three rules were considered for a node that finds another history there:

| Rule | Result |
| --- | --- |
| The later restore wins | Needs clocks, since two plans of one backup do not know each other. This was the old rule |
| A descendant always replaces its ancestor | One node that is restored by mistake stops the running world |
| **The world whose nodes are registered keeps it** | An undo needs no special case. A forgotten old node blocks the restore until it is stopped, and the log names it |

A wholly available world also replaces one that is not, and a node exits once it has seen a wholly available descendant write its entry.

What it costs: a plan that is used twice clones a world, and an old node that cannot reach the restored ZooKeeper is no longer found through its peers' admin ports.

## Directories that 0.3.0 restored

The first version refused them if they had never started, which broke the rule that a release's data opens in every later one. They have no plan and share no value of their backup.

| Option | Assessment |
| --- | --- |
| Open them with the backup's identifier | A staging copy could join the original as rolled-back disks |
| Require `backup` and `plan-restore` | Safe, but the directories do not open by themselves |
| **Derive the new identifier from the old one** | No election, and no old session resumes. Two such restores of one world are clones, like a plan that is used twice |

A node that missed the first start of such a restore derives another identifier than its peers drew. `plan-restore` accepts it with them: its replicas are those of a node that was down.

## The ZooKeeper member that deleted its directory

An embedded member deleted its data whenever an election's result had a lower `peerEpoch` than its own, and once did so on an ordinary rejoin. That was not reproduced. A likely cause is that a vote carries the epoch from before
its leader's synchronization, and that a member repeats its last notification on a new connection. So a vote does not show that data is obsolete.

The deletion and the epochs from the clock are gone. They existed to keep an old definition from winning an election, which is now harmless: running nodes replace it.
A leader still restarts for a member with a higher epoch, so that both form one ensemble.
