# A party tracked an avatar that it only listed

**Found by** the input and world testers, both models. A token's `members` listed an online avatar whose own token named no party. The members saw it from
43 km away and read its nearby chat. If it had the lowest identifier, the real members kept two owners, and a group teleport left one behind.

**Cause.** The party's home shard put every listed identifier into the roster, and gateways trust the roster.

**Fix.** A party stores which listed avatars are pending. They count towards its size, but appear in no other avatar's roster. Only the avatar's own claim or
presence makes it join, so a login that fails after its list was committed does not. An avatar that receives a roster of a group that it is not in says so, which
undoes a delayed claim. A party of format 2 or 3 is upgraded at its next use, or by the leader if a member is online: its offline members become pending
until they confirm.

**Failed attempt.** A member must attach with its group, so its first roster has itself before the home shard has seen it join. At first that roster had the
stored version, so two clients could get different members under one version, which the audit reports. Each pending avatar now has a version of its own.

**Test.** `PartyMembershipTest`: the listed avatar, the failed login, the delayed claim and the upgrade. `UpgradeTest` opens such a party of release 0.2.0.

**Cost.** A party's roster versions advance by 51. Members learn of a first login through a `GroupChanged`, sent once per entry of the home shard.
