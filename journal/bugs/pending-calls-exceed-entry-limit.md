# A handoff with pending custom actions halted the target's nodes

**Found by** the history tester and the operations tester, both models, separately.

**Symptom.** An avatar with 20,000 granted items sent 63 custom actions and a teleport. Each leader of the target halted with
`entryBytes=9461855 exceeds maxEntryBytes=8388608`, and again after every restart.

**Cause.** Each pending call held a copy of the inventory. [Their number](rules-calls-hold-inputs.md) was bounded, on the wrong
assumption that an inventory has 256 items at most. Grants exceed that.

**Fix.** Consecutive calls share one copy of an unchanged inventory. The avatar's next custom action waits once the copies after the first have 32,768 items.

**Test.** Two cases of `CustomActionTest` bound the handoff's size. Both failed without the fix.

**Cost.** An avatar with thousands of items that alternates drops and custom actions has its inputs wait for the outcomes.
