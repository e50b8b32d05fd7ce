# A resend exceeded the limit of a log entry

## Symptom

The history tester, a model, paused three of five nodes for 6 s while 820 avatars sent a chat of 256 bytes with each input. The next leader halted with `entryBytes=10335164 exceeds maxEntryBytes=8388608`.

## Cause

A change of leader makes every session resend its window. The gateway sent all of that as one batch, and the leader checked its limit before it added a batch of any size. A batch of over 16 MiB would have halted the gateway.

## Fix

The gateway divides a batch between records, into parts of 256 KiB. The leader [selects single inputs](inputs-above-speed-limit.md), up to 4 MiB. Channel messages take up to 2.25 MiB,
and an entry has at most 2,048 logins, which take under 1 MiB.

## Test

`InputBatcherTest.largeBatchIsDividedBetweenRecords` failed without the fix. `InputBacklogTest.inputsOfTheLargestRegionTakeHalfOfAnEntry` checks the leader's limit. The limit of logins has no test.

## Cost

None measured.
