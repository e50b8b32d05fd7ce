# Rules near or outside their budget forked replicas or stopped nodes

## How it showed

The tester of the rules' fixes, a model, left three holes in the [budget](runaway-rules.md). A lazily filled cache cost steps in different calls on different replicas, which
then disagreed on a call near the limit. Some JDK calls escaped the budget, and stopped all five replicas. Nothing bounded the cost of many calls in one tick.

## Cause

Every replica, and every replay, ran each call on its world thread and used its own result. No count of bytecode makes arbitrary Java both bounded and deterministic.

## Fix

From world format 4 on, applying an entry runs no rules.

- A custom action stores its arguments in the avatar and is pending, like a pickup. They travel in handoffs and snapshots, and a logout waits for them.
- The leader evaluates an avatar's calls in order, and commits each outcome. The command names the sequence and the ownership epoch, so it applies at most once, and only to the state that it was computed from.
- The home shard's leader evaluates `createState` before the first login. An avatar that a grant creates has no state until then, when no client can see it.
- The rules run in two child JVMs. A call that takes 5 s, or ends its process twice, is rejected. The watchdog counts its own intervals, so a paused node rejects nothing.
- Followers repeat calls in the background, only to detect non-deterministic rules. A call that hit a limit is not compared.

Evaluating before the input is logged would save a tick. It was rejected by reasoning: the actor's position and items can change in the same entry, so another player's pushes could invalidate the outcome in every tick.

## Tests

`CustomActionTest` covers order, a change of leader, a handoff and return, backpressure and logout. `RulesProcessPoolTest` has the two expected failures of `RulesBudgetTest`, which asserted that the
budget alone closes the holes, and four more escapes. `FaultyRulesTest.outcomesAtResourceLimitsSurviveReplay` runs the cache and the hang on real nodes, and restarts them.
`RulesSchedulerTest` and `InitialCustomStateTest` cover the rest.

## Cost

- A custom action's result comes one tick later, and can follow the results of later actions. A first login waits up to one more tick.
- Median time to the result, over 60 actions on five nodes that shared three vCPUs, polled every 10 ms: 34 ms on 9569719 (CPU steal 4.6%), 90 ms now (0.6%), and 85 ms while another avatar's calls hung or exhausted the heap (7.6%).
- Two child JVMs per node that has a jar, each with 60 to 72 MiB resident for a small jar. Their CPU time counts toward neither the node's usable capacity nor its `process_*` metrics.
- Two avatars that are not yet throttled can hang both processes for 5 s. The node's other custom actions and first logins then wait; movement does not.
- A machine that starves a call for 5 s rejects it.
- If a session expires with pending calls, they take effect at the avatar's next login.
- Entries of formats 2 and 3 still run the rules inside the node, as they did.
