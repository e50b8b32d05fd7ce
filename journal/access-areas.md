# Access areas and commands

## Problem

In 0.3.0 an avatar without a ticket spawned on the stage and pushed the performer 400 m, and a kicked griefer returned with its old token. The rules jar sees only custom actions, and
runs in another process, so it cannot judge 20 steps a second of every avatar.

## Areas

| Decision | Rejected | Reason |
| --- | --- | --- |
| Rectangles through every height, with a floor and a ceiling | Boxes | Avatars can fly, so a box is a fence that anyone can cross |
| Sweep along x, then along y | Test the end point | A step of 125 cm skips a thinner wall. Two sweeps also slide along walls, and need only integers, so clients agree exactly |
| A bit set for each column and each row of 41 m cells | A hash of cells; a tree | A floor for the whole world would have 2.4 million cells. The two tables take 25 kB for each 64 areas, whatever their size |
| Avatars store role names, and their row caches a mask | Bits from a list in the settings | The list could never be reordered, and a role that the gateway did not know at the login would be lost |
| Inside a closed area, no move may end deeper | Eject the avatar | An ejection is a teleport of a whole crowd in one tick, without reservations |
| A login moves to the nearest open position | Refuse it | A saved position inside a new area would lock its player out |

A wrong guess: roles seemed needed only when a step crosses a bound. But "may only leave" needs them for every step inside a ticketed field, which would load the avatar's object for all 60,000 fans. Hence the mask in the row.

`experiments/node-load/ApplyBenchmark.java` applies ticks of 4,800 dancers. The figures are thread CPU time per avatar, tick and replica, as the median of the last seven of ten rounds, in three alternating runs
on a shared Xeon with 0.04% steal. A node holds five replicas.

| Case | ns |
| --- | --- |
| Before access areas | 169, 180, 164 |
| No area | 159, 159, 160 |
| One floor around the dancers | 195, 212, 177 |
| That and 255 walls, 20 m apart | 389, 353, 317 |

Without areas the difference is noise. The last case has several walls in each cell, and all of them are swept. Smaller cells would help it, and cost memory in each replica.

## Chat rate

The allowance is a duration that the avatar's timers count down. Input sequence numbers would be a free clock, but a client can send 13 times as many short steps as it should.
A chat keeps its avatar's timers running for one second, so at the usual four chats a minute, 7% of the avatars load their object in a tick. That cost is not measured separately.
The stress scenarios with 240 chats a minute now get `RATE_LIMITED` for most of them, unless the settings allow more.

## Commands

Grants keep a table in the home shard, and return the outcome over a channel. Commands need neither: the avatar remembers its last 64 outcomes, and its owner answers the node directly. A lost answer is repaired by repeating the call.

A bounded history has a hazard: a late copy whose outcome has been evicted would apply twice. Shards have no wall clock to expire it. So the node first reads the avatar's count of commands, and the avatar
refuses a call from before its oldest outcome. That costs a second round trip through the logs, and a burst of over 64 commands for one avatar gets some 503s.

A kick raises the session epoch by two. With one, the home shard would take it for a logout, whose answer tells a resuming client that all of its inputs were applied.

## The path of a command in 0.4.0

The avatar's home shard commits the command into a [channel](../docs/architecture.md#channels-and-handoff), which follows the avatar through handoffs, logins and splits.
The owner applies it and answers the node directly. The node repeats an unanswered call, so an avatar can get one several times, and late.
The node therefore first reads the avatar's count of commands, and the avatar applies a command only while it remembers every one since that count.
