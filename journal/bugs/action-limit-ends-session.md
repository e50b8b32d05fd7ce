# A gateway ended the session of a client at the limit of 64 actions

**Found by** the clients tester, a model.

**Symptom.** A client that sent an action whenever `canSendAction()` allowed it got close code 4005, while its gateway had CPU stalls.

**Cause.** A view reads the own avatar twice for a frame: first for the session's queue, then for the frame. If the mirror advanced in between,
the frame acknowledged more than the queue had dropped, and the client's next action counted as the 65th.

**Fix.** After such a frame the view reads the own avatar again. The session's thread handles no input in between.

**Test.** `ViewFaultsTest.sessionLearnsEveryAcknowledgementThatItsFrameCarries`, which failed without the fix.
