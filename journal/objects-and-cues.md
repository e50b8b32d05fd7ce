# Shared objects, blocks and cues

## Objects

A vendor bot sold exactly its stock, but 27 of 59 simultaneous buyers got `BUSY`.

| Kind of entity | Why not, or why |
| --- | --- |
| An avatar without a session | It has an inventory and a home shard, but would need exceptions in the tick's timers, in capacity and in logins |
| A ground object | A region allocates its identifier, so a repeated creation needs a registry, and no grant can address it |
| Its own kind, with an identifier from the studio and a row in a home shard | Chosen. Creation is a handoff, as a login is, and the row makes it idempotent |

The rules run in another process, so an outcome is a tick older than the state that it changes. One call per commit would serve 10 buyers a second. A check at the commit would reject or repeat calls during a restocking,
and followers would verify with other inputs. So everything that changes an object waits in one queue, and the leader evaluates that ahead of its commits. The partitioned stock that we expected to need was not:
in the simulator, where a call takes no time, 512 purchases complete within 500 ms. On real processes 500 buyers got exactly the stock through two node kills.

At first a view ranked a shared object like a ground object, so only the hundred avatars around a stall saw it. The spatial index now has them apart, and a view takes the nearest 256 within 100 m.
A world without any pays one comparison for each selection.

## Blocks

The client libraries filtered chat and voice, so every other client had to as well. The gateway now does. All views share one encoding of an entity's events, and a lookup for each entry would have slowed every frame.
Instead a blocked avatar's entry has a flag, which the existing test for a predicted step includes in its mask. Only that entry leaves the shared encoding, and only in a version with events does its frame leave the punctual path. The cost was not measured.

## Cues

Cues travel with the settings, which already reach every gateway and survive failures. Each change therefore costs every shard an entry, which suits a few a second and no more.

Wall clocks were not used, since nothing else depends on them. Starting the logical clock from the wall clock would survive a restart, but one node with a wrong clock would then move every tick's phase.
So a restart of the whole cluster cancels cues.

A first version left a client with a cancelled cue: it had resumed at a gateway that did not know the time yet, and the cue was removed before the gateway's first sweep. One more sweep now follows the last removal.

In the show's test, with 500 clients in one Node.js process, five nodes and PostgreSQL on 2 CPUs, clients scheduled a cue within 15.5 ms of each other and started it within 27.5 ms (one run).
The test judges the scheduled times. A client whose best round trip exceeded 30 ms gets a margin that grows with it, so a loaded machine cannot fail the test.

## An object's queue in 0.4.0

Uses, timers, grants and the removal wait in one replicated queue, which travels with the object. The leader evaluates each call from the result of the one before, without waiting for its commit,
so one tick can complete 1,024. A use gets `BUSY` only while 2,048 wait. The object's [home shard](../docs/home-shards.md) creates it once, and knows its region.

## The cluster's time in 0.4.0

It is the [logical clock](../docs/partitioning.md#clocks) on which the nodes tick, so no wall clock matters. A gateway reads it from three nodes, and a client from its gateway.
Each reading is wrong by half the difference between its two directions. Clients start a cue within 50 ms of each other if that difference is below about 40 ms, and their threads are on time.

Cues are stored and spread with the [settings](../docs/settings.md), so each change raises their `version`, as does a cue's removal a minute after its end.
The clock starts again with the whole cluster. That, like a restore, cancels the stored cues.
