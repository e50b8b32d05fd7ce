# After a failover, a listener got chat from before its login

Found by the chat tester, a model, on real processes. The listener resumed within 8 s of its login, after its region's leader was killed.

## Cause

A replay dates a frame too late, so a view ignored the time of any login before the leader's term, and searched back 8 s.

## Fix

A replica records whether it applied each frame at the tick rate. The view trusts such a frame's time, less 250 ms. Each fetched frame has one more field in peer protocol 7.

A replayed or restored login has no usable time. The view then takes an offline speaker's chat only with its notice, which an avatar receives only while it is online.

## Tests

`ViewChatPropertyTest.deliversOnlyChatAfterLoginThroughLeaderChange`, `FrameRateMonitorTest`, and in `ViewChatTest` the former expected failure `deliversNoChatBeforeLoginThatNewLeaderHasRestored` and `deliversChatOfEndedSessionAfterLoginThatNewLeaderHasRestored`.

## Cost and what remains

After such a resume, an offline speaker's chat waits up to 1.5 s for its notice. The log has no commit times, so two cases remain, each with an expected failure in `ViewChatTest`:

- The notice of a chat up to 1.5 s before the login arrives after it, and after the cursor if the client disconnects at once (`deliversNoChatJustBeforeLoginThatNewLeaderHasRestored`). An online speaker outside the cursor is not filtered, since its entry would pass a chat whose notice is on its way.
- A follower that steadily lags by over 250 ms dates the login too late, and a resumed view skips the unsent chat of that time, if that follower became the leader before the chat's notice arrived, and the home shard has no earlier time (`deliversChatAfterLoginThatRegionAndHomeShardHaveDatedLate`).

If the follower has applied the notice too, its lag cancels in the interval between the two. A notice at least 1 s after the login can be of a later chat, so the view resets the session instead of skipping it
(`deliversChatAfterLoginThatLaggingFollowerHasDatedLate`, a former expected failure). The reset is needless for a chat from 250 to 500 ms before the login, whose notice falls between a disconnection and a later failover.

For a notice that follows the failover, the view asks the home shard, whose replicas record when they applied each login. It resets the session if an unsent chat lies between that time and the follower's
(`deliversChatAfterLoginIfLaggingFollowerTakesOverBeforeNotice`, a former expected failure; not run on real processes). Such a notice stays open for one more round trip, and peer protocol 8 has the login's age.
The home shard has no earlier time if its leader lagged too or has replayed the login, or if the login replaced an online session. Its time is only an upper bound, so it cannot exclude a chat from before an undated login.

| Option | Why it was not built |
| --- | --- |
| Log each entry's logical time | That clock omits stalls and starts again with the cluster |
| Apply the 1 s rule to a notice after the failover too | The outage delays that notice, so an ordinary failover would reset listeners |
| Log the leader's wall clock | A skew between two nodes would lose chat without any failover |
| Distrust every follower's time | Each ordinary failover would deliver chat from up to 1.5 s before a login |
| Give the notice the chat's age, and let the member's region drop it if the session is younger | It needs a session age that survives outages and handoffs. It is the next thing to try, and would replace the followers' times |
