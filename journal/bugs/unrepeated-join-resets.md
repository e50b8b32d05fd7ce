# Three resets at a join that did not repeat on real processes

Found by a fix tester, a model, in about 300 rounds of 12 joins with faults on real processes. Each was seen once. No chat was lost without a reset. **They are open, and no fix was tried.**

| Lead | Fault | Symptom | Suspected cause | Attempts to repeat it |
| --- | --- | --- | --- | --- |
| A | One broken link; the build also logged resets | A client rejoined a chatting group. Its former members were demoted at 199 ms, and promoted with the join at 359 ms. `OwedChats` reset it at 1,723 ms, when a notice was due | `MissedChatSearch` ignores `GroupChatFilter.isUndecided`, so a former member's search puts `checkedVersionsById` past the chat | 41 rounds on the unchanged build, but almost all their joins preceded the demotion |
| B | One paused node, with embedded gateways. Another node had been restarted 10 s earlier | Two joiners of one party were reset about 50 ms after their failover | Unknown | Over 100 node pauses |
| C | Both gateways paused for 2.0 s; the build also logged resets | A joiner was reset with `owedVersion` equal to `secondTierVersion` | The known [reset after a keyframe](join-resets-view.md#open), or `ClientView.writeFrame`, which skips `enterMembers` during `isInResumeGrace` and still writes samples | None reported |

## Tests

The view fixture shows a reset with the sequence of lead A: `SecondTierJoinTest.deliversChatOfRejoinThatCoincidesWithDemotion` is the expected failure, and `deliversChatOfRejoinAfterDemotion` its control.
Of 21 delays between the leave and the rejoin, from 0 to 1,000 ms, only 650 ms caused it, just before the demotion. It did so in all 8 variants: 1 or 3 chats, with the own region blocked for 100 to 550 ms.
The suspected cause was not confirmed. The delay depends on the view's selection times, so a change to those needs a new one. Leads B and C have no test.
