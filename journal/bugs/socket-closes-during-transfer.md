# A gateway logged an exception for a socket that closed during its transfer

**Found by** the history tester, a model. A gateway logged `NoSuchElementException` in `ChannelTransfer` after a pause of 65 s. No other effect was seen.

**Cause.** The handshake thread registers a socket with a session thread, and then adds the listener of that registration. In between, the session thread can close the socket and remove its handlers.
The listener then added the HTTP handlers to the closed socket, and removed a handler that was gone.

**Fix.** The listener ignores a closed socket. It has no cost.

**Test.** `ChannelTransferTest.addsNoHandlerToChannelThatClosesDuringRegistration`, which failed before with the same exception in the log. Not rerun on real processes.
