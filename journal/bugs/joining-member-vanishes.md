# A second-tier avatar left the view for 150 to 200 ms when it joined the client's group

Found by the history tester, a model, on real processes, in 8 of 8 joins of a returning player that had just logged in. It breaks VIEW-2 and VIEW-5.

**Cause.** While the search for a member's missed chat waited, here for the report of its previous logout, the view removed its second-tier entry. Nothing else kept a sample from passing a chat.

**Fix.** The entry stays at its version until it is promoted.

**Test.** `SecondTierJoinTest.returningAvatarStaysVisibleWhileItJoins`, which failed before. On real processes, none of four joiners left the view.

**Cost.** During the wait, that view's second-tier updates are snapshots, and the member can miss an update.
