# The checker's excuses were wider than the promises

## How it showed

A review of the promises, by a model, compared the excuses with the contract. An outage excused every region, any failover every request, and the warm-up most deadlines.

## Cause

The excuses used only the times of faults. Histories had no replica sets, and the areas of failed nodes were used only for views.

## Fix

| Excuse | Now |
| --- | --- |
| Warm-up | Input delay, recovery, actions, view contents and gatherings are judged from the start |
| Teleport, pickup, drop, refusal of a straggler | Only within 100 m of the failed node |
| Stale marks | Only within 1 km of it, or in a group of which it owns a member |
| Overruns | Only on nodes that share a shard with it |
| Login | Not for a spare without sessions |
| Local move | At most 450 m, which covers the field's diagonal. The servers [refused such moves](teleport-inside-hotspot-refused.md) |
| Outage | Input delay, recovery, latency, voice, pushes, trades and views only where a region lost its leader or quorum |
| Injection | Status samples must not contradict a kill or pause, also of a spare or a gateway. A partitioned node must stop acknowledging; the simulator records its milder faults as partial partitions |

The first attempt took "near" from the node's areas alone. Three existing tests rejected it: a node also owns avatars outside its areas.

These remain open, each with a test in `OpenExcusesTest` that is expected to fail:

- The warm-up excuses ticks, skew, update rates, voice and the share of stale marks. Their margins are 250 ms or less, and nobody has measured them on cold JVMs. A miss of the first three names its promise in `unchecked`.
- The failover of any gateway or leader gives a login 2 s more, since a history names neither its home shard nor the gateways that it tried.
- An outage excuses the other deadlines everywhere.

Cut links, slow servers, skew, drains and restarts are not verified: a correct cluster hides them from clients.

## Test

`ExcusesTest` has a miss inside and outside each excuse, and `InjectionTest` the contradicted faults.

## Cost

A run that misses a deadline on cold JVMs now fails, and `recoveryMs` includes the faults of the warm-up.
