# Which login token decides

## Problem

The first login created a party from its token, and later tokens were ignored. A member whom the studio had removed kept the party's
chat and voice, and an added one had no group. `performer` was copied only when an offline avatar came online. A script against a real
cluster showed all three.

## Decision

Two records decide. The avatar's own newest token names its party and role. The party's newest token, from any member, lists who may be in it.
The rules for issuers are in [docs/security.md](../docs/security.md#which-token-decides).

| Option | Outcome |
| --- | --- |
| Replace the roster at every newer token | Rejected by reasoning: any member's next login would undo each invitation and `LeaveGroup`. Only a changed list changes others |
| Put an added avatar into the party without its own login | Rejected by reasoning: another player's stale token could move it out of its present group |
| Date a token without `iat` at its verification | Rejected by reasoning: a removed member's old token would restore the old list, and the order would depend on the gateways' clocks |
| Order all tokens without `iat` by `exp` | Used for member lists only. For the own avatar, a short performer token after a long ordinary one would stop working. [Revised later](bugs/token-replay-without-iat.md) |
| Delete an empty party | Rejected by reasoning: an old token would create it again. The cost is one small record per party, for ever |
| Commit every party's token before its admission | Tried. It adds a commit to each new party's login and stores refused parties. `AdmissionTest` then admitted 2,114 avatars against its limit of 2,112. A new party's token now commits in the entry that admits it |

An avatar's claims and withdrawals reach the party's home shard from whichever shard owned the avatar, so they can overtake each other.
They carry the ownership epoch, and the party keeps the greatest for each member.

## The exact rules in 0.4.0

A token's claims take effect at a login, whether the avatar is offline or online. Resuming a session changes no claim. Put `iat` in
every token: the greater `iat` is newer, and of two equal ones the later login decides. `iat` may have a fraction, which counts to the
millisecond. Use one if a party can change twice within a second. A gateway refuses an `iat` that is over 60 s ahead of its own clock,
and an `exp` beyond the year 9999. A stored `iat` that is over 10 minutes later than a valid token's `exp` was in the future, so that token replaces it.

| Login | Effect |
| --- | --- |
| With an older token than the avatar's newest | The session starts, and the token's claims are ignored |
| With or without `performer` and `roles` | Replaces the [roles](../docs/access.md#roles) of the earlier token |
| With `party` | The avatar leaves its other group and joins the party, if the party's newest `members` lists it |
| Without the `party` of the avatar's previous token | The avatar leaves that party. A group that it created or was invited to stays |
| With the party's newest token and changed `members` | Everyone who is not listed is removed, online or offline, invited avatars too. A removal voids the party's unused invitations. A newly listed avatar joins once its own token names the party. After a `LeaveGroup`, that takes a new login |
| With unchanged `members`, or an older token than the party's newest | No other member is affected |

A listed avatar that has not joined is in nobody's roster, so the members do not see or hear it, gather with it or teleport to it as stragglers.
It does count towards the party's 50 members and its [admission](../docs/partitioning.md#admission).

A removed member loses the group's chat when the group's home shard commits the removal, and its voice when its own region does, normally a few ticks after that login.
The cluster learns of a change only from a login, so have a remaining member log in again to remove someone.

A token without `iat` counts as the newest for its own avatar only if no earlier login's token expires later. Otherwise it may be a replay: it
can remove the role and leave the party, but cannot add either. Its `members` never replace those of a token with `iat`. Between two member lists without `iat`, the later `exp` is newer.

#### Invitations

An avatar keeps the newest invitation of each inviter, for up to 64 inviters. A further invitation replaces the oldest one from an earlier
session, or gets `BUSY` if there is none. An invitation ends when the avatar uses it.

An invitation to a party is also void once a token removes any member, or if a release before 0.3.0 stored it, since those do not show whether a
removal followed. `JoinGroup` then gets `NOT_INVITED`, and a member must invite the avatar again. Invitations to groups created in the world survive the upgrade.
