# A member entered after its chat, and the reset came later (open)

**Found by** the simulation campaign: `throng simulate --seed 980081 --workload CROSSING` at commit 3b913072 reported "client 36 missed group chat 103 in version 60 of member 37".

**Cause.** The region of both avatars committed few ticks for 11 s after the chat. The client resumed then, with a cursor that lacked the speaker.
The own frames were still retained, so the resume needed no reset. The search for missed chat covers 8 s, and relies on notices for older chat.
A notice is due by the region's time, so this one had not been sent. The speaker entered after the chat. The notice arrived 650 ms later, and the view reset the session.
So the loss is reported, but the checker rightly judges a chat once the view has passed its version.

**Not fixed.** The search would have to cover the speaker's last 2 s of ticks whatever their age. The view dates its own login only within the same 8 s, so that alone could deliver chat from before the login.
A reset for every cursor that is older than 8 s would not cover a cursor whose own version is recent.

**Test.** `ViewChatTest.doesNotPassChatThatPrecedesLookbackWhileItsNoticeIsLate` is an expected failure.
