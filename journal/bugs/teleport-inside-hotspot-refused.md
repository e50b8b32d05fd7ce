# A teleport across a full hotspot was refused

## How it showed

A model that narrowed the checker's excuses found it by reading. P6 says that an avatar moving about inside the hotspot is no new entry. The field is 300 m wide,
and in a full cluster a teleport of over 200 m into another of its regions was refused. The checker judged only moves of up to 100 m.

## Cause

`Teleports` knew one distance, below which a teleport needs no reservation. Admission takes a hotspot to reach about 500 m.

## Fix

In world format 4, a refused teleport of at most 500 m lands with its present owner, which hands the avatar over once the destination has room.

## Test

`FriendGroupTest.teleportWithinHotspotLandsWithoutReservation`, which failed without the fix. `GroupTest` has the checker's rule.

## Cost

An avatar within 500 m can enter a full hotspot by teleport, as it could on foot.
