# Group chat was lost after its speaker's login

Found by the history tester, a model. A member logged in and greeted its group. The chat had the result `OK`, and 1 to 3 of 30 never reached an online member.
If the listener was reconnecting for 3 s, 20 of 20 were lost. Nothing signalled the loss.

## Cause

A chat is an event of one version. A member entered the first tier at its latest version, up to 200 ms after its login, and a cursor cannot name an avatar that was offline.
The same happened after a join, after the listener's own login, and to a session that began and ended within the listener's absence.

## Fix

`MemberEntries` enters every member, and selections no longer do. It searches the member's retained frames for the oldest chat that the view has missed, and enters the member
at the version before it. That needed four things:

- The record of a version with group chat has the previous state. Steps cannot be undone across a handoff, and do not give the previous heading.
- Frames carry the time of their commit, which bounds the search at the listener's login.
- Home shards report the regions of recent logouts. This is not replicated state.
- A second-tier entity of the own group is promoted before its next sample, since a client drops the events of versions that it has passed.

| Option | Result |
| --- | --- |
| Send each chat to the members' avatars through the logs | Not built: clients expect the event on the speaker. A notice now takes that way |
| Enter each member at its login version | Not built: it replays seconds of movement where there is no chat, and does not cover a listener that has just logged in |
| Take the length of an absence from the own avatar's last version | Not usable: an idle client sends few inputs. The client libraries instead ask for a reset after 7 s without a frame, if they are in a group |
| Ask for that reset only if the view lacks a listed member | Simulator seed 42 (`OVERLOAD`) lost two chats: the speaker joined during the listener's absence of 30 s, across four power cuts |

## Tests

`ViewChatTest`, `RecentLogoutsTest` and the simulator's `GroupChatTest`. The checker's `MemberAudit` now requires each group chat whether or not its speaker is in the view; `ViewTest.requiresGroupChatOfMemberThatEntersLate` covers that rule.

## Cost and what remains

A version with group chat is larger by the roster and one state. Peer protocol 7 has the frame times and the logout report.
A member's entry can wait for a fetch of frames, and for 150 ms after a resume. None of this was timed.

Four cases still lost a chat. [Notices](group-chat-notices.md) fixed them, and replaced the client libraries' reset after 7 s.
