# Review of the changed checks

## Problem

A check that is changed after it fails can hide the bug that it found. This is a model review of each change to the checkers from
`a2d0519` to `1de5cc0`, against the contract, by a model that wrote none of them. It is by reading only: no counterexample below was
run. The verdicts describe `1de5cc0`; [Outcome](#outcome) lists the later corrections.

"Too weak" means that a history which breaks a promise would pass. It does not mean that the product produces such a history. For most
of them the old rule gave false findings, so the correction is a narrower exception, not a revert.

## The product's checker and the simulator

| Change | Verdict | Reason |
| --- | --- | --- |
| Answers are matched by their action | Stricter | Reused numbers were skipped, and are now judged once answered |
| The exemption from refusal lapses after another teleport | **Too weak (1)** | `lastTeleportUs` is learnt 5 s ahead of the judged record, so a teleport *after* the refusal excuses it too, a successful retry included. In `TELEPORT` seeds the rule can hardly apply |
| `EXPIRED` is accepted after another login | **Too weak (2)** | Any overlapping session counts, even an older one, and it need not have logged out. A session that replaced another can be evicted at any later time without a finding |
| Only the newest session is up to date | As strict | A fenced session gets no further versions, so it is no evidence of a missing effect |
| Activity after a session's end | **Too weak (3)**, slightly | A superseded session is rightly ignored. But activity is now stored at the end of its second, so a session's last records follow its `SessionEnded` and are dropped. Lost effects go unjudged for up to 1 s more before each end |
| Overlapping logins in either order | **Too weak (4)**, slightly | The order is indeed open. But only the last ended session is kept, so when it overlaps, the login is compared with nothing. In the simulator, `SingleOwnership` still catches a version that goes back |
| A `FENCED` login is answered | As strict | It needs another login, and has the deadlines of a successful one. The old 7 s limit applied to it even in untimed runs, which a successful login never had |
| Untimed runs settle while a backlog shrinks | As strict | A stuck backlog stops the postponement, everything must still be answered, and 5 minutes bound the wait. Timed runs keep their 15 s |
| An 8-bit digest between processes | Acceptable | The owner is exact, and the rate is still 1 version in 64. One differing value escapes 1 time in 256, but a fork differs in many, and changes of owner keep 31 bits. Clock alignment has 64 times fewer periodic samples |
| A stalled bot skips staleness and second-tier checks | **Too weak (5)**, slightly | The shortcut measures from a version's arrival, and the rule from when it was superseded. They differ for a version that arrives outdated: 400 ms late and marked 50 ms later, it was reported after a 30 ms stall, and now is not unless probed. So [bot-cost.md](bot-cost.md) is wrong that all these findings were already excused |
| Rounding to 1 ms | As strict | Input delays and voice round up, and latency is not rounded. The bots' lag rounds down, but is only reported |
| The staleness oracle of `CheckedClient`: 250 ms instead of 202 | As strict | It is the promise, and is now checked before each timer call and frame, when the view is oldest. The old one was checked only after the timer |
| Chat is compared after all events of a version | As strict | The old rule reported a version's second chat before it had read it |
| Group chat is required by its send time | Stricter, unless the chat takes over 1 s | The old rule excused the second after each roster change. A slower chat can have been applied before the member joined |
| Group chat is not required after `LeaveGroup` | **Too weak (6)**, slightly | A leave that is rejected as `BUSY` excuses the member for as long as it stays. Chats that were missed before the leave, but not yet compared, are excused too |
| A leak is judged by the chat's group | As strict | A speaker that has left may still have a chat in flight. A new rule requires the speaker's own membership at that version |
| `PickupCheck`, `DurableCopies`, drained channels, shards that were ever advertised | Stricter | New rules |
| A replaced session does not return | Stricter, incomplete (7) | It remembers one replaced session, so it misses A, B, C, A |
| New fault mixes and the `RECOVERY` workload | Stricter | With more than two failures no disk is rolled back or corrupted, which is the contract's own exception |
| The demo's warm-up | Acceptable | The whole surge is judged, and the pauses cause no outage. It is no evidence for cold JVMs or for restarts. The kill never ends, so the 0.1% of marks and the 95% of offered inputs are judged only from 25 to 45 s. As before, it ends too early for the 120 s rule of P7 |

## The audit

| Rule | Verdict | Reason |
| --- | --- | --- |
| `near-target-out-of-reach` | Acceptable | Positions inside a version are invisible, so the path length is the right margin. Inputs are grouped by acknowledgement time, which can merge several versions and widen the margin |
| `member-left-behind` | As strict | The contract measures from the lowest-id online member. As before, it compares all positions of about 4 s with each other, so it skips a group that moves faster than about 7 m/s |
| `existing-object-not-found` | As strict | It skips only an actor that was out of reach and an object that nobody saw |
| `missing-*` | As strict as before | A teleport excuses the same 1.5 s as any movement. The rule for objects is stricter. The contract's 1 s is checked more closely by the product's checker, at 1.1 s |
| `slow-second-tier` | As strict | Nothing is promised beyond 100 m. See also (8) |
| `crowd-undercounted` | As strict | It takes five samples of the same 2 s instead of three, the newest at the summary's own time |
| `group-has-two-owners` | As strict | One region has one log. Two leaders that both publish would conflict under P1 |
| `stale-without-mark` | **Too weak (8)** | Ignoring a mark that came while the timer had expired is right. But any overlapping stall of the audit, from 50 ms, excuses an unmarked period of any length. `late-input` had the same flaw, and it hid a failover |
| `late-input`: stalls are deducted | Stricter | Those inputs were skipped before |
| `late-input`: a long absence lasts until its backlog is applied | **Too weak (9)** | The extension has no bound: it lasts until some input is fast again. So any server delay after an absence of over 10 s excuses itself, also in each rule that uses `isPresent` |
| `session-ended-without-cause`: expiry after 59.5 s | Acceptable | It is measured from the oldest unacknowledged input. But `rivals` includes older sessions, as in (2) |

## The stricter rules

1. `AdmissionCheck.stayedNear`: keep each avatar's recent teleport times. The exemption lapses only for one from the snapshot's time to
   `answeredUs + ViewCheck.MAX_LEAD_US`.
2. `AdmissionCheck.isExpectedEnd`: for `FENCED` and `EXPIRED`, the other session must be able to be the newer one:
   `other.dueUs <= timeUs && other.loggedInUs > login.dueUs`. For `EXPIRED`, such a session must also have sent `Logout`, or have
   expired itself, by `timeUs`. In the audit, require `rival.epoch > session.epoch` where both epochs are known.
3. `AvatarRegistry.onActivity`: `login.endedUs >= currentUs` instead of `login.endedUs == NEVER`.
4. `OwnershipCheck.onLoggedIn`: compare with every ended session that has `loggedInUs <= login.dueUs`, not only with the last to end.
5. `ViewAudit`: call `checkStaleness` at every mark, and use 250 ms and 600 ms without the stall in the shortcuts. The rules
   behind them already deduct it. The shortcuts saved up to 13% of an overloaded bot's profile.
6. Clear `leavingGroupId` when the leave is rejected, and compare the first tier's chats before setting it.
7. `SingleOwnership`: keep the set of an avatar's replaced sessions.
8. `ViewRules.checkLag`: report when `shownUntilMs - supersededMs - faults.getStalledMs(supersededMs, shownUntilMs) > limitMs`,
   in both tiers, instead of skipping on `isStalled`.
9. `HistoryBuilder.extendLongAbsences`: end the extension at the latest when the documented speed limit (200 steps at once, then 21
   a second, weighted by length) would have applied all due inputs, plus 500 ms.

Rules 1 and 2 matter most: a campaign that passed without them is weak evidence that nobody inside is refused or evicted (P6)
in the presence of repeated teleports or duplicate logins.

## Outcome

All nine are implemented, and the older gap below is closed.

| Rule | Doctored history | Note |
| --- | --- | --- |
| 1 | `GroupTest` | |
| 2 | `GroupTest`, `checker.test.ts` | Histories have a new record, `LogoutSent`. A session can have expired once it has not been up to date for 59 s |
| 3 | none | |
| 4 | `OwnershipTest` | |
| 5 | none | The cost to an overloaded bot was not measured again |
| 6 | `ViewTest` | `NOT_IN_GROUP`, or a second unresolved leave, keeps the exemption |
| 7 | none | The set outlives a logout. An avatar remembers only 8 ended sessions, so the invariant is stricter than the product |
| 8, 9 | `checker.test.ts` | Not yet run against a real cluster |

## An older gap

The rule that a group teleport moves every member is listed as safety, but `GroupCheck.findStandingWith` skipped untimed runs, failovers
and outages. So of the simulator's workloads only `RECOVERY` judged it. It also required 29 m to the actor, which the contract does not.
That hid a bug: the product measured from the actor too, and left behind a member on the far side of the lowest-id one (`FriendGroupTest`).

The rule now measures from the lowest-id online member only, and applies in every run: to members that share its region under any fault,
and to the others when no fault can have delayed their gathering. It has two new exemptions, which are not part of the review above. One is
for a member that another teleport separated from the actor after the last position sample. The other is for a change of the lowest-id
online member within the 2.5 s that are sampled.

## Changes up to 7a43578f

A model that wrote none of these changes read them, and ran the tests that it added. [independent-check.md](independent-check.md#review-of-changed-tests-since-e5068432) has the rest of that range.

| Test or rule | Verdict | Reason |
| --- | --- | --- |
| `ViewCheck`: only the nearest 2,000 objects are required | Weaker than the contract, as the product is | P3 names no limit, and the manual does. An object counts toward the 2,000 only between its first sighting and its pickup or expiry, and `DurabilityTest` has a case on each side. It is now a known issue |
| `InputAudit`: an area explains a step from 2 s before its message to 2 s after its removal | Sound | Areas are not ordered with versions. A step that no area explains is reported 2 s later or at the session's end, and a wrong heading or a longer step at once. `HandoffTest` has both bounds |
| `AdmissionCheck`: a kick or ban made P6 unchecked | Too weak, and restored at 4e90122d | |
| `GroupCheck`: two owners must differ without interruption | As strict | The count starts again only if both clients named one owner at the same instant. A member that follows each of its anchor's handoffs late, but within two samples, passed before too |
| `BatchLeadsTest`: the safe lead is 0.5 ms longer | As strict | All four values are still exact. `AbusiveClientTest`, whose failure caused the change, kept its limit |
| `LeafMeters` ignores actions for 10 s after a region returns to its node | No test changed, and none covers it | It changes placement, not a check. A crowd that really is that active is split up to 10 s later |
| Slow readers in `warm-up.json` | No check | Only the bots' warm-up reads that file |
| `JoinPolicyTest`: 20 cases removed; `RestoreDetectorTest`: all 5 | Mechanism removed | They tested how restored nodes inferred their backup and voted on an identity. A plan now fixes both. `RestorePlannerTest` refuses mixed archives, and `usedPlanJoinsItsRunningWorldAndCreatesNoSecond` covers late nodes |
| `everyCombinationOfNodesKeepsHistoriesApart` | No successor needed | Histories differ in their cluster identifiers, which `PeerNetworkTest` checks. A plan that is used twice is a known issue |
| `NodeRegistryTest`: an undone restore, and a rollback of ZooKeeper | **Weaker, restored** | Both are documented, and only `DefinitionConflictTest`'s table covered them. `readyWorldReplacesDefinitionOfStoppedOne` runs them against ZooKeeper |
| `NodeRegistryTest`: the other 7 removed cases | As strict | `plannedFoundersReplaceStoppedWorldWhichGatewayFollows` and `nodeThatWasNotRestoredStopsOnceRestoredWorldIsReady` have what users see |
| `RestoreTest`: a single restored node logs a conflict instead of rejoining; `EmbeddedZooKeeperTest` no longer requires that newer data wins | Sound | The first still requires that nothing of the backup returns. ZooKeeper's data is disposable, and a ready world replaces it |
| `Ledger.verifyDomains`, the capacities of 32, `GatewayOverloadTest`, `LossyLinkTest`, the feed's retention, `FormatVersionTest` | Sound | See the earlier review |

The group streams removed about 120 cases of chat. These are the behaviours that a client could see in them.

| Removed cases | Now in | Verdict |
| --- | --- | --- |
| `ViewChatTest`, `ViewChatPropertyTest`: chat arrives once through absences, logins, logouts, handoffs and failovers | `GroupChatTest`, `SessionGroupsTest`, `GroupStreamTest`, `LogoutChatTest` | Stricter: `GroupChatTest` lost its allowance of 7 s before a logout, and checks the order |
| `ViewChatTest`: expired or unreachable chat causes a reset, and nothing else does | `longAbsenceHasGapOnlyIfUnreadChatHasExpired`, `logoutThatCannotReachHomeShardEndsWithGap`, `GroupChatTest`'s zero gaps and resets | As strict. A gap has replaced the reset |
| `ViewChatTest`: 11 cases of positions that a catch-up must hide or show | `MemberViewTest`, under the same names | Kept |
| `ViewChatPropertyTest`: inputs are acknowledged while chat cannot be delivered | Nowhere | **Lost, restored** as `GroupStreamTest.speakerKeepsMovingWhileItsHomeShardHasNoQuorum` |
| `EarlierGroupChatTest`: no chat of an earlier session or membership | `loginGetsNoEarlierChatEvenAfterFailoverAndResume`, `rangeRunsFromEachJoinToItsLeave`, `formerMemberGetsOnlyChatOfItsMembershipAndThenUnsubscribes` | As strict |
| `SecondTierJoinTest` (9 of 12 cases), `LateJoinFrameTest`: chat that overtakes a join | `rangeRunsFromEachJoinToItsLeave`, `loginWaitsForItsCursor`, `rejectsChatThatItsSpeakersRemovalOvertakes` | As strict. Chat no longer depends on the speaker's tier or roster |
| `ChatNoticeTest` | One case is in `GroupChatOrderTest` | The others tested notices, which are gone |
| `PartyMembershipTest`: 7 cases | Five are in `UpgradedStateTest` | Kept. One replayed an unreleased format, and one tested how chat used roster versions |

## Changes after 7a43578f

Each hunk that removes a line from a test, a checker, the simulator or a scenario was read. Changes of signatures and comments are left out.

| Test or rule | Verdict | Reason |
| --- | --- | --- |
| `SessionCapacityMeterTest`: room for 3 s of logins instead of half as many sessions again | **Weaker, partly restored** | A cold gateway now measures its capacity, which in second 31 is 3,437 for 3,200 sessions. The old margin applies again from second 36 |
| `LateViewsTest`: a very late frame has no second-tier list, and the catch-up takes three ticks instead of two | Weaker, within P6 | Second tiers may slow on a starved gateway. A new case bounds their lag at 170 versions |
| `PointCrowdTest`: the avatars are counted one tick later | Sound | The capacity is still checked at 3 s. An avatar in a handoff is in no region, so the count depended on the tick |
| `ReservationSearchTest` | Stricter | Every limit is lower, and the expected failure is one of the cases |
| `LoginInboxTest` moved with its class | As strict | Order, bounded steps and the limit each have a case |
| `NodeIdentityTest`: an unstarted restore of 0.3.0 gets an identity instead of an error | Sound | A released directory must open. The identifier is pinned |
| `blocks.test.ts` deleted | As strict | The gateway now withholds that speech. `ModerationTest` and the audit's `speech` trial check it |
| `BatchLeadsTest`, `LinkRouterTest`, `WorldMapsTest`, `UpgradeTest`, `AdmissionQueueTest`, `TicketTest` | As strict | The earlier values and cases remain |
| `SessionKnownIssuesTest`, `PlacementKnownIssuesTest`: an expected failure removed from each | Stricter | |
| `show.test.ts` repeats a failed cluster report | Sound | It waits for a split, which it still requires |
| `FaultInjector`: a partition extends to nodes that are added during it; `SpecGenerator`: the `ROAMING` workload | Stricter | A seed now selects another workload, so earlier seeds need `--workload` |
| `steady-crowd.json`: 1,900 avatars instead of 2,000 | No test | Only figures of the same count are comparable |
| `SyntheticCrowd` repeats a login after a third of its age instead of every 250 ms | Sound | That is the backoff of `OwnerSearch`, which it stands in for |
| `ViewCheck` requires no neighbour around two teleports between two position samples | Sound, slightly broad | No sample shows where the avatar was. Two teleports that both end in range are excused too, for about 1.4 s. `ViewTest` still rejects a longer absence |

## The last three fixes to tickets

A model that had not written 9cb31a05 read it, and ran `TicketTest` with the three fixes undone.

| Fix | Verdict | Its test without the fix |
| --- | --- | --- |
| A ticket connection ends with its ticket | Sound. One that is under 90 s old outlives the ticket, but cannot resume again | Fails |
| Only authentic hellos count, 12 for an avatar in 2 s | Sound: each counted hello is released once. But nothing bounds the work for forged ones now. Opening a forged ticket takes 6 to 8 µs of CPU time, so about 1.3 Gbit/s of them would fill a session thread (calculated) | Fails without the avatar's limit |
| Ticket connections displace no live connection | Sound. An ended session's ticket can still displace a ticket connection whose resume is not yet answered, which repeats that failover | **Passed.** Resumes of one session replace each other, so they never reached the limit. A new case uses the tickets of eight sessions, and fails without the fix |

## The three weaker checks

| Check | Verdict |
| --- | --- |
| `ViewCheck` requires the nearest 2,000 objects | It stays weaker than the contract's P3, because the product is. `docs/guarantees.md` states the limit. The audit requires every object, but its runs have far fewer |
| `SessionCapacityMeterTest`'s margin in the first 35 s | Acceptable. The test's subject is that a cold gateway refuses no login of the main job's ramp, and it still requires room for the next 3 s of logins. The old margin held only because a cold gateway measured nothing, which P6 forbids. The cold limit has an exact case of its own |
| `LateViewsTest` | Within P6. The catch-up's limit of 3 versions is unchanged, a tick later. The case for a thread that stays late bounds the lag on both sides. No test required the `Late` message, by which P6's clients are told; `SessionOverloadTest` now does |

## Changes after e85291da

Each hunk that removes a line from a test, and each change to a checker, the simulator or a scenario, was read. Changes of signatures, and added cases, are left out.

| Test or rule | Verdict | Reason |
| --- | --- | --- |
| `FailoverTest`, `session.test.ts`: a client waits 750 ms after one `Late`, and 1.5 s only after two | As strict | The policy changed. Both timeouts are bounded on both sides |
| `InputBatcherTest` has no network jitter | As strict in its assertions | It and `LateViewsTest` were changed after they failed; their author reports that each had failed 5 of 20 other seeds before. Jitter moves a batch's time by design. The test no longer covers batches under jitter |
| `LateViewsTest` stops the poller instead of lengthening its interval | As strict | The limits are unchanged, and the frame that it examines is now always the late one |
| `AdmissionQueueTest`: the last of eight latecomers enters after the first five | Stricter | It required only that the last enters after the second. An expected failure is gone too |
| `AdmissionQueueTest`: the visitor is chosen on another node than the field's | As strict | It had failed because a teleport within one node needs no room, so nothing was refused. The assertions are unchanged |
| `SimulatedThread`, `SimulatedProcess`: an optional shared CPU | No check changed | Without one, the order of events is as before |
| Runs with a gateway fault warm their bots against a cluster from half as many bots on | Sound | It precedes the run, and the servers that are judged take no part |
| `FormatVersionTest` pins digests instead of comparing two runs | Stricter | Equal digests imply equal runs |
| `--zone-only-nodes` in `benchmarks/machines` | **A weaker fault**, off by default | A run with it loses no gateway, so it is no evidence for the 5 s of a lost zone's clients |
| `LatencyCheck` rounds the voice p99 down to a millisecond | As strict as the contract | It was changed after a seed failed with 150.015 ms. Each sample is already rounded up to a millisecond, and a bucket is 0.128 ms wide there, so rounding down gives the sample back: 151 ms fails. No test covers that bound |
| `SessionOverloadTest`: a thread is late after one pause of 150 ms, and not after 60 ms | About as strict | The case was added in this range, with two stalls against one of 80 ms. Its expected counts are exact and unchanged |
| `docs/protocol.md`: a session is owed group chat until it sends `Logout` | No check changed | The page said "to its logout". Both checkers already required only this |
| `ViewCheck`: a pin may be held if the two avatars were in range between their teleports | Sound, slightly broad | It was changed after a seed failed. Both must move over 20 m between the same two snapshots. It accepts either order of the teleports, though only one happened. A pin that outlasts that window is still reported, and `ViewTest` has a case on each side |

The last change to the product, 9ff19537, was read too. It sends a present member's missed versions only if that member's group was the same in all of them, and was the viewer's at the time, so it shows no stranger's position.
By reading, it leaves out a member that joins within the missed versions while the viewer's roster is late. No run has shown that case.
