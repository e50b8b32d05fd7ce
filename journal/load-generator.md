# The load generator

## Problem

The main number is a p99 from when an input was *due*. A generator that waits for the server, or that silently skips
inputs when it is late, reports a better latency the worse the cluster does. The same bots must also run in the
simulator, so they may have no thread, socket or system clock of their own.

## Decisions

**One timing wheel per loop.** One timer per bot would be 480,000 scheduled tasks a second at 24,000 bots, each an
allocation and a heap operation. A wheel of 50 slots of 1 ms needs at most 1,000 tasks a second per loop (both figures
are arithmetic, not measurements). The price is that phases are quantised to 1 ms. A late loop runs the missed slots
with their original due times, and the checker voids the run from the lag. With a client that does nothing, 1,200
dancing bots and their recorder cost 0.4 to 0.5 µs per input after warm-up (one run, on a shared machine), so sockets
and view decoding, not the bots' logic, decide how many bots fit a core.

**The group has the trajectory; members only track it.** Inputs are displacements, and a push or a teleport changes
the position behind the bot's back. Steering from the acknowledged position alone would repeat each correction for
every input in flight and oscillate, so a member predicts: acknowledged position plus unacknowledged inputs.
Following the leader's *observed* position was rejected because the offered load would then depend on the views under
test. Members of one group learn of a teleport at different moments, so a member over 20 m from the trajectory does
not walk back. It waits 2 s with fresh acknowledgements, and only then teleports as a straggler.

**Shards take whole groups, in plan order.** Each process is then a sample of every crowd, and a pair of bots in one
process is blind to ownership. Sharding by geometry would have hidden the cross-border pairs.

**Bots always run in child processes**, also under `throng bots`. They need a concurrent collector and their own file
descriptor limit (three or four sockets per bot). The child halts when its standard input closes, which covers a parent
that is killed with SIGKILL.

**A drain and a graceful restart are not reported to the checker.** A reported fault excuses 2 s of latency, and these
operations promise to need no excuse.
