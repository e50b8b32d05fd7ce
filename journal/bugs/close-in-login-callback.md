# Closing in `onLoggedIn` threw in the TypeScript library

Found by the clients tester, a model, from reading.

**Symptom.** If `ResetRequired` preceded the first frame, and `onLoggedIn` called `close` or `reconnect`, the socket's handler threw a `TypeError`.

**Cause.** `Session.onMessage` checked for an active connection before it completed the login, and used it afterwards.

**Fix.** It checks again. After `reconnect`, the next connection resumes with an empty cursor.

**Test.** "onLoggedIn may call close" and "reconnect" in `session.test.ts`, which failed before.
