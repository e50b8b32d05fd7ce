# Single logins starved a party in a cluster that was 40% full

**Found by** the groups tester, a model. With four home shards and 12 single logins a second, 6 of 6 parties of 35 were refused at 101 of 250 avatars.
It was a regression of [counting absent members](parties-exceed-capacity.md).

**Cause.** A group above its home shard's share of the free capacity needed a second without any login on that shard. Single logins overtook it until its timeout of 4 s.

**Fix.** Later logins wait behind a waiting group. Stragglers do not wait, and several groups can be ahead, so after 2 s any login may use all the free capacity.

**Failed attempt.** At first later logins only left room for the waiting group. `capacityOfAbsentMembersIsFreeOnceTheirPartyHasLeft` then failed, since the last of
60 parties was not refused. The likely cause is that it overtook earlier ones.

**Test.** `PartyAdmissionTest.singleLoginsDoNotStarvePartyAboveItsHomeShardsShare`, with strangers and with stragglers as the other logins.

**Cost.** While a group waits, its shard's other logins wait too, for up to 2 s.
