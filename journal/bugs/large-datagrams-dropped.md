# Frames paused for up to 1.6 s when large datagrams stopped arriving

**Found by** the list of known bugs. `DatagramDeliveryTest` allowed 500 and 1,600 ms where it had allowed 300.

**Cause.** The gateway's small acknowledgements still arrived, and restarted the client's silence timer. Only the gateway's timeout of 1 s noticed. Besides, frames waited for both round trips of the path check.

**Fix.** After two missing packet numbers, only a datagram that advances the stream restarts that timer. One does not suffice, since it may be a late gateway's acknowledgement.
A gateway answers a path check's pings with copies of its overdue segments over the WebSocket. It does so twice in 5 s, because a released client takes copies as progress and would never fall back.

A fallback at the first ping was rejected by reasoning: a sudden delay of both paths looks the same to the gateway.

**Test.** `DatagramSizeFilterTest`, and `DatagramDeliveryTest` with its 300 ms and its durations restored. `LossyLinkTest` has its four fault kinds and its assertion again.

**Cost.** Up to two copies of a congestion window in 5 s for a client that checks its path. A released client still notices a size filter late.
