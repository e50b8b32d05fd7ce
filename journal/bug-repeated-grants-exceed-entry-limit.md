# Repeated grant requests halted a home shard's leader after a stall

**Found by** the core tester, a model, who stalled the disks of three followers while 1,000 callers granted items.

**Cause.** A node repeats each open grant every 250 ms. The leader queued every copy as a command, and proposed them all in the first entry after the stall, which exceeded 8 MiB.

**Fix.** `GrantRequests` proposes each request once, and at most 2,048 in an entry. It drops the others, which their nodes repeat. Requests for a new region were queued without a limit too, and now share that of the leader's other replies.

**Test.** `StalledHomeLeaderTest`. Both cases failed without the fix.

**Cost.** A grant beyond the 2,048 of one entry waits 250 ms for its repetition.
