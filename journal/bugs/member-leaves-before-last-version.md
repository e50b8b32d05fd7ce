# A distant member left a view before its last version

**Found by** the history tester, a model, on a dedicated gateway with short CPU stalls.

**Symptom.** A member chatted and logged out in one tick. Some observers saw it leave without that version, and so lost the chat without a reset.

**Cause.** The mirror has its own thread there. It applied the logout between a frame's first-tier update and its selection, which no longer required the member, and removed the entry.
The simulator and the views' fixture run both on one thread, so neither could show it.

**Fix.** A selection keeps an entry whose entity has left the world with unsent versions. The next update sends them, and ends the entry.

**Test.** `FirstTierRemovalTest.keepsMemberWhoseLastVersionIsUnsent` advances the mirror at that point. It failed without the fix.

**Cost.** One more read of a row for each entry that leaves the first tier.
