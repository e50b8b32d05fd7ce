# A drain put a node at 150% of its capacity

**Found by** the world tester, a model, on real processes. With 170 avatars on one point and five nodes of capacity 50, a drain left 75 on one node.

**Causes.** Avatars outside their region's leaves could leave only for the owner of their position, which was full. A region without leaves also changed its leader as soon as a drain began, with all its avatars.
After a failure, the same crowd kept a survivor above its capacity.

**Fix.** `OverflowPolicy` hands such avatars to any node with room, against reservations, from a node that is draining, avoided or above its capacity. A populated region stays for the first 3 s of a drain,
and its successor is chosen by avatars as well as load. The overflow alone did not suffice: nodes still reached 64, because of the second cause.

**Tests.** `PointCrowdTest` drains and kills each node in turn, and checks every tick of a drain.

**Cost.** An overflowed avatar is handed off again once its position's owner has room. No format changed.
