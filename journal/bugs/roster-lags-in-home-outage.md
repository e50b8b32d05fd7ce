# Party members disagreed on their roster while a shard was down

**Found by** a campaign that a model ran. Six of the 1,000 seeds from 920000 failed P3. Four were traced on commit b2dc86d1; 920595 and 920882 show the messages of 920175.

| Seed | Cause | Fix | Test |
| --- | --- | --- | --- |
| 920175, chat | A first login is in its party before other rosters list it, here for 12 s. `GroupChatFilter` took a speaker's newer roster without the listener for a leave | Each removal starts a generation of roster versions (`RosterVersions`), and only a later generation can show a leave | `PartyMembershipTest.rosterVersionsDistinguishRemovalsFromJoins` |
| 920175, voice | Voice went by group identifier, so a member heard a speaker that its roster did not list | The listener's session checks its roster | `SessionMigrationTest.voiceReachesOnlyListenersWhoseRosterListsSpeaker` |
| 920551, 920942 | After its region's outage, a resumed view dated its session's start at the region's return, and skipped the chats in between | [Chat notices](group-chat-notices.md) | `ViewChatTest.deliversChatFromOutageAfterWhichListenersLoginHasLaterTime` |
| 920855 | After a resume, a former member joined the listener's next group. It entered at an old chat that the client had, and left at its old leave | Narrowed: a resume replays only about the last 1.5 s of chats. The seed passes, but its trace has shifted | None |

**Failed attempt.** Without the filter's condition, a former member gets later chat over a broken link. A list of unconfirmed members in the roster would change the released client protocol.

**Cost.** A removal advances a party's roster version by up to 10,200. A member hears a new one only once its own roster lists it. If one member is removed between
another's admission and its join, the second can still miss the chat of a speaker whose roster lies between the two changes.
