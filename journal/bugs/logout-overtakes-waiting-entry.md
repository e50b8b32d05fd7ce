# A logout overtook the chat of a new member or of a stranger

**Found by** the view tester, a model. Both chats were lost without a reset.

| Trigger | Cause | Fix | Test in `ViewChatTest` |
|---|---|---|---|
| A distant avatar joins the group and chats while the client does not read. The client logs out | `LastVersionGate` waited for unread members only after a resume. The catch-up ended before the gateway had that member's region | It also waits after a change of the roster in the versions that precede the last one | `deliversChatOfMemberThatJoinsWhileListenerDoesNotReadAndLogsOut` |
| A stranger across a region border chats before the client's logout. The client resumes after the gateway's subscriptions have ended | The gate waited only for members, and the own region's frames came first | It also waits until each entry of the cursor is verified | `awaitsStrangerInOtherRegionAfterLogoutAndResume` |

**Rejected.** A wait for the members after every catch-up, and a reset for a silent stranger. Both would reset clients that have missed nothing whenever a nearby shard changes its leader.

**Cost.** The result of such a `Logout` waits for those regions, for at most 1 s. A member's silent region then causes a reset. A stranger's does not: its entry is marked, and its last versions are not sent.
