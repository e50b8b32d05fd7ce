# A delayed message undid a leave or a logout

**Found by** models that read the code: the leave by the history tester. A delayed claim put an avatar back into its party after an acknowledged `LeaveGroup`.
A delayed presence made a party with nobody online hold capacity.

**Cause.** An avatar's messages come from whichever shard owns it, so they overtake each other. Only claims and withdrawals carried the ownership epoch.

**Fix.** From world format 4, leaves and presences carry it too, and the party ignores a listed member's claim or presence from an earlier epoch.

**Test.** `PartyMembershipTest`: `delayedClaimDoesNotUndoAcknowledgedLeave` and `presenceThatArrivesAfterLogoutHoldsNoCapacity`.

**Cost.** A member's logout rewrites the party's row.
