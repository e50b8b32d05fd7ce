# A group chat that overtook the listener's join was lost

**Found by** the history tester, a model, by reading. A speaker was in the listener's first tier, in another region. Its chat followed the listener's join, and reached the gateway first.
The listener got neither the chat nor a reset. A lost frame or a short break of a link is enough.

**Cause.** `GroupChatFilter` took the own entry as current until its region had been silent for 135 ms, and so took the listener for no member. The view recorded the chat as settled, so its notice had no effect.

**Fix.** The speaker's entry waits before a chat to another group whose roster lists the listener, until the own region has a frame that is no older than the chat. After 135 ms of silence the speaker's roster decides, as before.

| Option | Why it was not built |
| --- | --- |
| Let the speaker's roster decide at once | It can list an avatar that has left, or has not joined yet, so strangers would get chat without any fault |
| Leave the chat's notice open | It gives a reset instead of the chat, and a resume would pass it |

**Test.** `LateJoinFrameTest.deliversChatThatOvertakesJoin`, whose nine cases failed before. Not run on real processes.

**Failed attempt.** The waiting entry kept its age, so a speaker that chatted in every tick was marked stale without a fault (`withholdsChatFromListenerThatOnlySpeakersRosterLists`).

**Cost.** While a speaker's roster lists a listener that is not in its group, a version with group chat reaches that listener up to a tick later, or 135 ms in a fault.
