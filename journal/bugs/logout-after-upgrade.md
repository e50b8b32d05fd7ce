# A logout just after the upgrade dropped the results of earlier actions

**Found by** the operations tester, a model.

**Symptom.** An offer was open when 0.2.0 stopped, and its avatar logged out after the upgrade. The session ended without the offer's result. No item was lost.

**Cause.** [A logout waits](logout-loses-results.md) for the actions that the avatar has recorded, and entries of formats 2 and 3 record none.

**Fix.** If the avatar has recorded no action, its logout waits for its own open offers and its unanswered group change, which every format stores.

**Open.** A push, pickup or invitation that is in a channel at the upgrade leaves no trace in its avatar, so an immediate logout loses its result, as every such logout did in 0.2.0.
Recording them during the replay does not work: it changes the state hashes of format 3, and a replica that starts from a checkpoint would lack them.
Three other designs were examined, and each leaves a gap:

- A logout could wait for its avatar's requests in the region's own channels. A result that is still in the target's channel is not visible there.
- A probe to every peer of the region would follow the request, but not through a home shard or a forwarding hint. Any unavailable peer would also hold the logout.
- A fixed wait would delay the logout of every session that spans the upgrade, and still lose the result if the target's shard starts later.

**Test.** The cases of `ActionResultTest` whose names end in `OfEarlierFormat`. Those for offers and group changes failed without the fix; that for a push is an expected failure.

**Cost.** Such a logout can also wait for an offer that an earlier session made under 0.2.0.
