# A static initializer that exceeded its limit left an empty state for ever

**Found by** the operations tester, a model.

**Symptom.** `createState` used a table whose initializer exceeded its steps. The login should have waited, but the avatar got an empty state, which a corrected jar did not replace.

**Cause.** Every failure of an initializer became a `NoClassDefFoundError`, which counted as an exception of the rules. [The earlier fix](rules-aborted-initial-state.md) covered only the call's own limits.

**Fix.** The initializer's limit ends the call that triggered it. The JVM never runs that initializer again, so the class loader remembers the event,
and each later use of a class that failed to initialize counts as an exceeded limit too. The rules cannot catch either.

That missed an error that `ServiceLoader` or reflection had wrapped, as a second operations tester found. The JDK's chain of causes is now searched too
(`abortsEveryUseOfServiceWhoseInitializerExceededItsLimit`, which failed before).

**Rejected.** Reading the original cause from the JVM's error misses subclasses. Replacing the process would cost a JVM start for each such call.

**Test.** `RulesProcessPoolTest.abortsEveryUseOfClassWhoseInitializerExceededItsLimit`, whose four cases failed without the fix.

**Cost.** In such a process, a class whose initializer merely threw counts as having exceeded a limit too.
