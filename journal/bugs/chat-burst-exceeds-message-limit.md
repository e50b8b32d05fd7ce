# A burst of chat made a bystander's frame exceed the message limit

The clients tester, a model, gave the lead from reading `RecentStepWriter`. It was shown with real views around fake regions, not on real processes.

**Symptom.** A view frame exceeded the 4 MiB of a gateway message, which a client does not accept. A version holds up to 64 chats of 256 bytes, 17 KB.
100 speakers with three such versions gave a frame of 5,032,334 bytes, and 264 speakers (the nearest, performers and pins) with one version gave 4,428,359 bytes.

**Cause.** The frame limit bounds only catch-ups. An entry's next version, or a run of three, was sent whatever the size of the frame, so the only bound was 50 KB for each of 2,600 entries.

**Fix.** Once a frame has 2 MiB, `FirstTierSender` leaves every entry that is not a run of plain steps to the next frame, which follows at once. Such an entry counts as behind, and drops its handle, since the view has not checked whether the mirror still has the entity.

**Cost.** Smaller frames are unchanged. A client that cannot take the chat as fast as it comes is reset once it is 190 versions behind.

**Test.** `FrameSizeTest`, whose two cases failed with the sizes above.
