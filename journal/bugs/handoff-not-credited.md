# An avatar in a handoff got no speed credit for an outage

**Found by** the developer of the [outage credit](../outage-credit.md), a model. The history tester, a model, saw backlogs last 60 s after a restart of all servers.

**Cause.** A region credited the avatars in its table. One in a channel is in no table.

**Fix.** Every 2 s, and after an outage that precedes its term, the source's leader commits a credit for the handoffs that have stayed unacknowledged (`HandoffTimer`).
The credit follows them in the same channel, so it arrives once and after the avatar. Changing the queued handoff would not do, since the target can hold an earlier copy.

**Tests.** `SessionKnownIssuesTest.appliesBacklogOfAvatarThatIsInHandoffThroughoutOutage`, which failed before, and `appliesBacklogOfAvatarWhoseHandoffWaitsWithoutQuorum`.

**Cost.** A command and a channel message in world format 4. The source cannot tell a lost acknowledgement from a waiting handoff, so an avatar that has arrived can be
credited too much, within the limit of 4,096 saved steps. No client can cause that.
