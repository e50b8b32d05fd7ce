# An unanswered grant took effect after its repetition was refused

**Found by** the operations tester, a model, in two runs of two.

**Symptom.** An inventory was full. `throng grant` to a paused node timed out, and its repetition at another node got 409. The player dropped an item, the node resumed, and the avatar got the granted item, once.
The manual said of a 409 that nothing is granted.

**Cause.** The first request waited unread in the paused node's socket. The refusal count of [the inventory's limit](unbounded-inventory.md) fences only requests that a node had already read.

**Not fixed.** The late request has the same bytes as a repetition that the operator sends after the player has made room, and that one must succeed. The node cannot tell them apart, so no fix is possible within this API.
A deadline in the request would depend on the caller's wall clock, and a refusal count in it would make every repetition a read and a write. The manual now says what a 409 covers.

**Test.** None is marked as expected to fail, since it would contradict `ItemGrantTest.fullInventoryRefusesGrantsUntilItHasRoomAndCanLogIn`, in which the same calls must grant the item.
