# Parties that formed around online players overfilled every node

**Found by** the groups tester, a model. In a cluster that refused logins, eight online players formed parties of 10, and all 72 offline friends got in.
Nodes of capacity 50 held 55 to 63 avatars. It was a regression of [the fix for refused stragglers](straggler-login-refused.md).

**Cause.** Every listed member of a party with an online member was a straggler, but capacity was checked only for the roster of the party's first admission.

**Fix.** A party stores its unadmitted members: those that a token added, and all offline ones when an online avatar brings the party inside. The home shard
admits them together as soon as its quota has room, without waiting for a login. Until then their logins are refused together.

**Rejected designs.** Deciding only at the first friend's login would refuse a friend that was listed while the cluster was empty. A reservation on one node
for all new members cannot be granted for 49 beside their host.

**Test.** `PartyAdmissionTest.fullClusterAdmitsOrRefusesFriendsOfOnlineHostTogether`, for three ways to grow. Three more tests there check that stragglers and
large additions still get in.

**Cost.** One more list in a party's row, and one more command when a party grows. In a full cluster a host stays online without its friends. New members
are checked against the limit of 90%, and not against a hotspot's 85%.
