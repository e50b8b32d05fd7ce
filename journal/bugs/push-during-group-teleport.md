# A push at 1 m was out of reach during a group teleport

## How it showed

The world tester, a model, let one member push another while their group teleported between regions. 10 of 80 pushes were `OUT_OF_REACH`.

## Cause

The push carried the actor's position through a channel, even within one region. The teleport landed before it arrived, so the two
positions were from before and after the teleport. Offers had the same comparison.

## Fix

From world format 4 on, a region applies a push or an offer at once if it owns the target. A group teleport moves only avatars of one region.
Landing teleports before the inputs would not cover a message that a slow commit delays by several entries.

## Test

`ActionResultTest.pushAndOfferReachMemberInTickOfGroupTeleport`, which fails without the fix for both actions.

## Cost

None is known. Such a push takes effect one entry earlier.
