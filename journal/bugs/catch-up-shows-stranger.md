# A catch-up judged an avatar by its present relation

Found by the view and history testers, both models. A stranger that became a member during a catch-up was shown where it had been, beyond 500 m. A distant trade partner whose trade closed during a reconnect lost its last versions, with their chat.

## Cause

A frame writes the own entry first, and the other entries' older versions were then checked against the present roster and trades. The speaker's versions alone do not show whether a roster adds the listener.

## Fix

`MembershipHistory` has the roster at each time, from the avatar's committed changes. `CursorVerifier.countBeforeStranger` ends an entry before a version that was out of range and unrelated.
`ClosedTrades` follows a former partner up to its version that closes the same trade.

## Tests, cost and what remains

`ViewChatTest.catchUpShowsNoTeleportOfStrangerWhoseGroupListenerJoinsLater`, `catchUpShowsNoDistantWalkOfStrangerThatBecomesRelated` and `catchUpFollowsDistantTradePartnerUntilTradeCloses`.
A resume whose absence closed a trade subscribes to up to 32 regions that only its cursor names. A distant partner still leaves early if the catch-up falls between the two sides' closes, normally two ticks apart.

## The checker's rule for exits

Seed 940175 of the campaign failed on this behaviour: a stranger in the cursor went out of range and joined the listener's group during a resume, so its entry ended after the roster had listed it.
The rule that a member leaves only at its last version contradicted the rule that hides a stranger. It now excepts an exit whose next version precedes the member's join, as the member's own client saw it
(`ViewTest.acceptsExitOfMemberOnlyBeforeVersionThatPrecedesItsJoin`). The member's new entry and its group chat are still required.
The groups tester, a model, found that this also excused the exit of a later member that stood nearby. The member must now have been beyond 100 m at the exit, or have teleported since 60 s before it.
