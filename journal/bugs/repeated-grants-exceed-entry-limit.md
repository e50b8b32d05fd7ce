# Repeated grant requests halted a home shard's leader after a stall

**Found by** the core tester, a model, who stalled the disks of three followers while 1,000 callers granted items.

**Cause.** A node repeats each open grant every 250 ms. The leader queued every copy as a command, and proposed them all in the first entry after the stall, which exceeded 8 MiB.

**Fix.** `GrantRequests` proposes each request once, and at most 2,048 in an entry. It drops the others, which their nodes repeat. Requests for a new region were queued without a limit too, and now share that of the leader's other replies.

**The same mistake elsewhere.** Reading found two more queues that went into one entry whole. A home shard's logins, claims and refusals now fill at most 4,096 commands of an entry, in order;
replies and split steps wait until none is left. A region tracks about 4,096 chat notices in an entry, and queues no repeated request to coalesce leaves. Channel messages, inputs, session changes and rules outcomes already had limits, and releases are bounded by the region's entities.

**Tests.** `StalledHomeLeaderTest` and `AttachmentsTest.chatNoticesOfManyAvatarsAreTrackedOverSeveralEntries` failed without the fix. The tester's script then passed on five real nodes, with the same leader throughout the stall.
`StalledRegionLeaderTest` fails if a repeated request to coalesce leaves is queued.

**Second run.** A new script stalled the `fdatasync` of three followers for 180 s, while 1,000 callers repeated their grants on five real nodes. Before the fix, the leader halted with `entryBytes=11983108`.
At fbbf525f it stayed the leader, all grants were answered within 1 s of the stall's end, and the avatar had each item once.

**Cost.** A grant beyond the 2,048 of one entry waits 250 ms for its repetition. Any other backlog takes several entries.
