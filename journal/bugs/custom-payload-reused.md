# The Java client resent a `Custom` action with other bytes

**Found by** the client tester, a model. Payloads 11, 12 and 13 from one reused array were committed as 13, 13 and 13.

**Cause.** The input queue kept the array, and a resend encoded it again.

**Fix.** `Action.Custom` copies its payload. No other action holds an array.

**Test.** `FailoverTest.resendsACustomActionAsItWasSent`.

**Cost.** One copy of up to 256 bytes for each such action that is created or decoded.
