# Planted bugs

## Problem

A simulator that passes proves little until it is shown to fail. `experiments/planted-bugs` plants bugs in the product,
one at a time. A bug counts as caught only if the failing seed passes without it.

## Results

The simulator catches all of the first 21: `admit-group-in-part` last at commit `8bd5abef`, and the others at `ae09c701`. The rows are from commit `da20640`, except the two `vote-after` bugs, which are from `89670f5`;
seeds differ between commits. The first 16 ran with `WORKLOAD=OVERLOAD`, and the five of the gateway with all workloads.

| Bug | First failing seed | Caught by |
| --- | --- | --- |
| `commit-on-two-copies` | 1 | invariant: applied with two fsynced copies |
| `acknowledge-before-fsync` | 1 | the same, with one |
| `publish-before-commit` | 1 | the same, with none |
| `skip-channel-deduplication` | 1 | a region receives an entity that it already owns |
| `acknowledge-channel-before-commit` | 1 | progress: the channels do not drain |
| `skip-input-deduplication` | 1 | P2: a client sees a chat that it never sent under that number |
| `no-session-fencing` | 1 | P5: a position that the session's inputs do not explain |
| `lose-escrow-in-handoff` | 1 | progress: the channels do not drain |
| `reject-message-in-handoff` | 1 | P5: a push is `NOT_FOUND` while its target is online |
| `pick-up-object-twice` | 1 | P2: a client holds an item twice |
| `snapshot-omits-id-counter` | 1 | a region allocates an identifier that is in use |
| `accept-delayed-login` | 3 | invariant: a replaced session takes its avatar back |
| `vote-for-shorter-log` | 1 | a leader overwrites a committed entry |
| `admit-group-in-part` | 5 | P6: one member is refused and another admitted |
| `vote-after-wipe` | 5 | a leader overwrites a committed entry |
| `vote-after-rollback` | 62 | a leader overwrites a committed entry |
| `ignore-frame-gap` | 1 | P1: a client sees a second value of one version |
| `history-skips-frame` | 1 | the gateway's own check: a frame lacks the departure that an arrival names |
| `send-group-chat-to-everyone` | 1 | P3: a client receives the chat of another group |
| `mirror-accepts-older-version` | 3 | P2: an action has no final result at the audit |
| `omit-stale-marks` | 9 | P4: a superseded version is shown without a mark |

### Cell subscriptions

At first the simulator caught three of seven. Its crowds were small and dense, so few entities crossed the edge of a gateway's cells. The workload `ROAMING` scatters them, and there is now a bug for each
[way in which a filter could hide an entity](cell-subscriptions.md). Each search had at most 8 seeds of that workload.

| Bug | First failing seed | Caught by |
| --- | --- | --- |
| `ignore-added-cells`, `request-too-few-cells`, `ignore-move-into-cells` | 1 | P3: a first tier lacks a neighbour |
| `ignore-distant-performer` | 1 | latency: a required observer gets no update |
| `ignore-requested-id` | 1 | P4: a superseded version is shown without a mark |
| `keep-uncovered-entity` | 1 | P3: a reading client is reset |
| `ignore-frame-gap` | 3 | an exception in the gateway |
| `read-uncovered-frame` | 3 | P1: a client sees a second value of one version |
| `trust-uncovered-handoff` | 5 | P4, as above |
| `omit-departures-of-new-id`, `trust-unconfirmed-cells` | None | `CellSubscriptionTest` only; the second needed a new case |

`ignore-move-into-cells` survived while all avatars moved: each change of a gateway's cells makes the leader look at every entity again. In a third of the seeds only two avatars now move.
The other rows are from just before that change.

### All of them again

The other 20 were run again with that change, and each was caught. With `OVERLOAD`, seed 1 caught 15, and seeds 3, 4, 5 and 90 caught `accept-delayed-login`, `admit-group-in-part`, `vote-after-wipe` and `vote-after-rollback`.
`omit-stale-marks` needed `RECOVERY`, seed 5. `commit-on-two-copies` still applied but had stopped being a bug, since a leader now also waits for three failure domains; the patch removes both checks.

## What the bugs changed

- Clients cannot see copies, so the first three would need an unlucky fault. `DurableCopies` now searches the written
  bytes for each entry before it is applied, and they fail within the first second.
- `vote-after-wipe` survived 60 seeds with about 20 faults each. It needs a lagging replica at the moment when a leader's
  disk is lost, and independent faults almost never line up like that. Now the end of a fault may bring the loss of two other
  disks, and one seed in eight has only that combination.
- `accept-delayed-login` survived 60 seeds. Clients cannot tell a stale fence from a legitimate one, so an invariant on the
  replicated session was added. It then survived 48 more: the invariant needs a login that is held back while its session
  attaches elsewhere and is replaced by a third. Partitions almost never do that, because a login is redirected to its
  owner's node and so attaches over no link. `DelayedLogins` now delivers each `Attach` again up to 3 s later, as a gateway that was cut
  off would. A longer delay could outlast the 8 ended sessions that an avatar remembers.

## Wrong guesses

- A patch that still applies may no longer plant its bug. `accept-delayed-login`, `vote-after-wipe` and `vote-after-rollback`
  each survived 60 seeds at `da20640`. The guess was that dedicated gateways had diluted the faults, but the vote bugs also
  survived 35 and 37 seeds with only their fault combination. Holding the messages of up-to-date replicas for 400 ms exposed
  one of them, in 1 seed of 11, and was not kept. The cause was a second check in the product: the replaced session epoch in
  `Attachments`, and the voter's incarnation in `Ballot`. The patches now remove both checks.
- The first `vote-after-rollback` made restarted replicas only report that they count. It was "caught" because no
  recovery election could succeed, which is another bug. The patch now lets them count, as plain Raft does.
- A regenerated `admit-group-in-part` survived 120 seeds. It made each refused member a straggler, which admits the whole group.
- `admit-group-in-part` was first "caught" by an unrelated pickup bug of the product. Read the finding, not only the verdict.

## With a tenth of the views audited

From 20,000 avatars on, most bots audit only their own avatar, and no simulated run is that large. So the simulator was built with that threshold at 0, which leaves only a few auditing bots in a seed.
It caught all 17 bugs that were tried, each within 9 seeds. Ten of them were found by the checker's rules, among them `omit-stale-marks`, `ignore-added-cells`, `ignore-move-into-cells` and `keep-uncovered-entity`.
The other 10 were not run this way.

`send-group-chat-outside-audience` replaces `send-group-chat-to-everyone`, since group chat has left the views. It first ended the run with an exception, because `GroupChatAudit` could not store an input number of 0. That is now a finding.
