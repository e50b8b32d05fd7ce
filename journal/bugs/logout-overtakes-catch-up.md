# A logout ended a catch-up early

**Found by** the clients tester, a model.

**Symptom.** A client in a crowd stopped reading for 6 s, and logged out. It lacked a member's chat from 300 ms before the logout, and had no reset.

**Cause.** The own entry is first in an update. Its last version closed the session while the frame's size limit had cut the other entries short.
The last version waited for them only after a resume.

**Fix.** It also waits while the own entry has a gap of several versions, or the previous frame was truncated.

**Test.** `LogoutCatchUpTest`, which failed without the fix.

**Cost.** Such a logout ends after the catch-up. A late frame with a logout has one more update.
