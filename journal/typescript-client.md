# The TypeScript client and the pages

## Integers

Identifiers reach 2^53 − 1 and are zigzag-encoded, so the wire value reaches 2^54, beyond an exact JavaScript number.

| Option | Cost |
| --- | --- |
| `BigInt` identifiers in the API | Every application converts them for JSON and arithmetic |
| `BigInt` inside the codec | An allocation per field |
| Split off the first byte (chosen) | None: the sign and 6 bits come from that byte, and the remaining 47 bits are exact |

## Timeouts on a busy main thread

The protocol starts a failover after 100 ms without a frame. A page shares its thread with rendering, so after one long
animation frame the timer can run before the queued messages, and a background tab's timers run once a second. Real
time would then blame a healthy gateway. A worker would avoid this, but puts the whole view behind `postMessage`.
Instead the clock of the connection timeouts advances by at most 50 ms per poll. The cost: a background tab notices a
silent gateway in seconds; a closed socket still causes a switch at the next answer. Staleness keeps real time, since
the view is stale whoever is at fault.

## Interpolation

A buffer of timestamped samples, played with a fixed delay, needs a delay per tier (100 ms and over 500 ms), so each tier
change would jump, and an idle avatar sends no samples to anchor its first step. Moving from the displayed pose to the
newest one has neither problem and keeps two poses per entity. It cuts corners slightly. Neither was measured.

## Rendering

Scene coordinates are relative to the own avatar, because a 32-bit float has steps of 4 mm at 64 km. The console draws
on one 2D canvas and caps its table at 100 rows, so its DOM holds one small element per node.

## The pages in 0.4.0

The map names one crowd for the whole world: the densest square with at least 10 avatars of one region. Squares have 3 by 3 cells on a fixed grid of 20, 40 or 80 m.
Without such a crowd, the viewer uses the centre of the world.

After 3 s without an acknowledgement, the viewer says that the connection is lost, lists the waiting actions, and stops the avatar.
Drafts, unconfirmed chats and invitations stay in the tab's session storage, so they survive a reload. A chat whose session ended before its result is marked "Possibly not sent".

The buttons Drop, Trade, Accept, Swap and Join group are disabled for a second after they move. Voice sends no silence. Its playback buffers 80 ms, and drops what would play over 400 ms late.
`getPose` jumps beyond 30 m, and never extrapolates other avatars.

The console polls `/api/cluster/rotating` each second, and keeps the admin token in the tab's session storage. Density is a region's avatar count over the area that they occupy, so it is uniform within a region. Totals restart
with each node's process, and the plots start when the page opens; use the Prometheus metrics for history.
If the page's own node fails, the console links to three others, in different failure domains.

![The console with a synthetic report of 1,000 nodes](../docs/images/console-1000-nodes.png)
