# Pending custom actions delayed handoffs

**Found by** the operations tester, a model.

**Symptom.** A party of 50, each with 256 items and 62 pending custom actions, teleported while the rules' JVMs were paused. Its acknowledgements paused for 495 to 1,159 ms,
and a bystander's for up to 989 ms (CPU steal 0 to 2.5%).

**Cause.** Each pending call travelled with a copy of the inventory, and a channel delivers in order.

**Fix.** That of [the oversized handoff](pending-calls-exceed-entry-limit.md): consecutive calls share an unchanged inventory. In four rounds of the same script the party's gaps were then
140 to 249 ms, and the bystander's at most 103 ms (steal 1.2%).

**Test.** The cases of `CustomActionTest` that bound the handoff's size.

**Cost.** None beyond that fix's. Calls that each saw another inventory still carry a copy each; that case was not measured.
