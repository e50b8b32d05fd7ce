# Slow grants prolonged a login's search for a region

**Found by** the developer who fixed [late answers in a full cluster](late-answer-in-full-cluster.md), a model, by reading. A tester had seen one login without an answer for 30 s on starved CPUs.

**Cause.** A fallback asks another random node every 300 ms, and discards the grant of any but the current one. If every grant takes longer, the search ends only when it happens to draw a node again.
With 100 empty nodes and grants after 400 ms, it took 28.75 s. Whether the tester's login had this cause is unknown.

**Fix.** From 4.8 s on, each node has as long as the search's age exceeds 4.5 s, up to 2.5 s. That search now ends within 6 s, and within 10 s if grants take 2 s.

**Rejected.** A longer interval from the start would delay logins whose first fallback is full or has failed. Accepting a late grant would use a reservation that is no longer renewed, and lapses after 600 ms.

**Test.** `ReservationSearchTest.searchEndsAlthoughEveryGrantIsSlow`, whose four cases of over 300 ms failed before. It was not run on real processes.

**Cost.** An overdue search waits up to 2.5 s for a node that grants nothing. A login with such slow grants still misses its 5 s, which the expected failure `loginWithSlowGrantsIsAnsweredWithinFiveSeconds` shows.
