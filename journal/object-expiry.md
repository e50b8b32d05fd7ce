# Ground objects expire

Objects never expired: in five minutes at full size, mirrors held 600,000 entities for 459,000 avatars.

| Option | Assessment |
| --- | --- |
| Delete the item | Items would no longer be conserved |
| The leader scans, and proposes a command | A scan of 4,096 rows per tick exists, but the time of an expiry would depend on the leader |
| Count each object's lifetime down | Touches every object in every tick, and defeats its cached hash |
| **Store the time of the drop on the owner's clock, in a sorted index** | Chosen. An entry looks at one object unless some are due. A handoff converts the time to an age and back, and a changed setting applies to existing objects |

Only the last was built. The item returns as a message to the avatar, which already arrives exactly once wherever that is. Clients see an ordinary `ItemAdded`: an offline dropper gets no
event anyway, so a new one would have changed three clients and still not told the checker. The checker instead bounds an item's returns by its drops that are old enough.
