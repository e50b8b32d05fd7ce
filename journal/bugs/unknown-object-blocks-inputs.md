# An unknown object identifier blocked an avatar's inputs

## Symptom

The input tester, a model, sent a `Pickup` of 2^53 − 1 to a gateway that had just started. `NOT_FOUND` came after 24 s, and no later input was acknowledged meanwhile.

## Cause

For its first 30 s a gateway assumed that any unknown region might still elect a leader, and held the action and all later inputs.

## Fix

It waits only while its directory lacks an initial region, or a region to which a known one has sent leaves. No other region has created an object.

## Test

`InputProgressTest.objectOfARegionThatDoesNotExistIsNotFoundAtOnce` failed without the fix.

## Cost

None measured. While a region has had no leader since the gateway's start, such an action still waits for up to 30 s.
