# A listener's exception in a timer callback stopped the Java client

**Found by** the gateway tester, a model. After `onStaleChange` threw once, the session neither ended nor failed over.

**Cause.** The poll scheduled its successor only on return. Only an exception from the active connection's messages ended the session.

**Fix.** The poll, each connection's messages and the report of a failed connection end the session when they throw, and then rethrow. An exception in
a close callback now reaches the uncaught exception handler too.

**Test.** `FailoverTest`, for a timer and for a standby.

**Cost.** None.
