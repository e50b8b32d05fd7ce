# Actions that were open at a logout got no result

## How it showed

The gateway tester, a model, offered a trade and logged out 1 s later. The session ended without a status for the offer. Under load, pickups
and pushes did the same.

## Cause

The region released the avatar with the logout, so later results went to the offline avatar in its home shard.

## Fix

From world format 4 on, a logout cancels the avatar's offers and waits for the session's pending actions. The waiting logout is part of the
avatar's state, so it survives a handoff. No later input applies. The logout timeout or another login completes it if a shard is unavailable.

## Test

Three cases of `ActionResultTest` whose names start with `logout`, which fail without the fix. `TradeTest.returnsEscrowWhenBothPartiesLogOut`
now expects `CANCELLED` in format 4, and still `EXPIRED` in format 3. `RandomInterleavingTest` sends no action after a waiting logout.

## Cost

A logout with open actions waits for their round trips. An offer can no longer be accepted after its offerer has logged out.

## Open: an outage of over 60 s

The history tester, a model, paused a home shard for over 60 s. Sessions ended as `LOGGED_OUT` without 15 earlier results, although the Java client's page promised them.
The logout timeout completes a waiting logout, and the late results go to the next login's `recentResults` (`nextLoginHasResultThatLogoutTimeoutOvertook`).

No fix was built. The outcome is unknown until the shard returns, so any status would be a guess. Waiting without a limit would keep an avatar online that must expire after 60 s without inputs.
`ActionResultTest.logoutFollowsResultOfPushThroughOutageBeyondLogoutTimeout` is the expected failure.
