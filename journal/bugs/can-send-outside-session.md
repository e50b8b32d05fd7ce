# The Java client offered to send before the login and after the close

Found by the clients tester, a model, from reading.

**Symptom.** `canSendInput` and `canSendAction` were true before the login, when `sendInput` throws, and after the close, when an action got a sequence number and never a result. In TypeScript both are false.

**Cause.** They checked only the two queues' limits.

**Fix.** Both also require an open session that has logged in. After the close, `sendInput` discards any input and returns 0. Unlike TypeScript's it does not throw, since an application's timer may outlive the session.

**Tests.** `ClientSessionTest.cannotSendBeforeTheLogin` and `discardsInputsAfterTheClose`, which failed before.

**A session that ended without a login** still threw, as a fix tester, a model, found. `sendInput` now checks the end first (`ClientSessionTest.discardsInputAfterCloseWithoutLogin`).
