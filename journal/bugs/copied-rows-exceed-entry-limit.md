# A home split could send more rows than fit in a log entry

**Found by** a fixer, a model, while looking for the mistake of [the oversized handoff](pending-calls-exceed-entry-limit.md) elsewhere.

**Symptom.** In a test, 40 avatars with 30,000 granted items each logged out during a split. The child's next entry exceeded 8 MiB, at which a leader halts, as does each successor.

**Cause.** One message carried all of a table's changed rows of a step. Their number was bounded, at 1,024, but not their bytes.

**Fix.** From world format 4 on, a message ends with the row that takes it to 256 KiB.

**Test.** `LargeInventoryTest.homeSplitCopiesChangedRowsThatExceedOneEntry`, which failed without the fix. `TestShard` now checks the size of every entry.

**Cost.** None known. A single row is still [unbounded](unbounded-inventory.md).
