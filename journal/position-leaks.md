# Position leaks through offers and cursors

## Problem

P3 lets a client follow a stranger within 500 m. A review found two ways beyond that, both guarded by a constant and not by a fact.

- The offerer's trade opened before the receiver's region had checked the reach. The gateway trusted an offer that was still open after 600 ms,
  so any failover of that region revealed the receiver. It also sent the teleports of a receiver that was not yet trusted.
- A cursor's entry was checked once, at its oldest position, with a margin of 250 m for walking. The gateway also subscribed to every region that a cursor
  named. A leave or a reset then told whether the stranger was in that region.

## Offers

| Option | Result |
| --- | --- |
| A longer timeout | Not built: an outage outlasts any |
| Trust a receiver that the gateway has seen within reach | Not built: the next gateway of a resume has not seen it |
| Find the receiver's own `TradeOpened` in its region's frames | Not built: it needs the distant subscription that should be avoided |
| The receiver's owner confirms, and only then the offerer's trade opens | Chosen. The gateway loses its timer and its search for an offer's age |

It costs one more channel message per offer. Entries of format 2 replay without it, since an extra message would shift the channel's sequence numbers.

## Cursors

The gateway reconstructs both avatars' positions from the retained steps, and checks each version that it would send. A stranger's claimed region
is used only if the gateway follows it anyway. The first attempt ignored that region altogether, and then an object that had left over 10 s ago
caused a leave where the contract asks for a reset.

What remained, of which [bugs/forged-cursor-region.md](bugs/forged-cursor-region.md) closes the fourth and the last:

- Versions are compared with every own position since the cursor, at most 9.5 s, and not with the position at the same time.
- A version with a full state does not tell its displacement, so the positions before it are off by that one version's movement.
- A resume subscribes to the cursor's first four regions before the owner has answered, which saves a round trip in a failover.
- A reset or a leave shows whether the gateway mirrors a named entity. With those four regions, one resume therefore tests whether a stranger is
  in any of them, as a teleport and a pin test 0.8 km². Equal outcomes need the length of the absence, which decides the reset, and the gateway does not know it.
- A named entity that really left a mirrored region in the last 10 s causes a subscription to its target, for 3 s.
- A client that stops reading gets the whole walk of an avatar that it had pinned within range, for up to 9.5 s.
