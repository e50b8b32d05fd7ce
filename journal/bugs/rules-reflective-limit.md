# A limit that reflection wrapped left an empty state for ever

**Found by** the operations tester, a model, while testing [an earlier fix](rules-initializer-limit.md).

**Symptom.** `createState` exceeded its steps inside `Method.invoke`. The login should have waited, but the avatar got an empty state.

**Cause.** Reflection wraps the limit's error in a checked exception, which Kotlin lets pass without a handler. `RulesBudget.runCall` caught only unchecked ones, so the call counted as having thrown.

**Fix.** It catches every `Throwable`.

That missed a stack overflow inside the JDK, as a second tester found, since only the outermost throwable was tested for it. The JDK's chain of causes is now searched.

**Tests.** `RulesProcessPoolTest.abortsCallWhoseExceededLimitIsWrappedInCheckedException` and `abortsCallThatCatchesStackOverflowWrappedByReflection`, which failed without the fix.
