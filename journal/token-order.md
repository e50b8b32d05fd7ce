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
