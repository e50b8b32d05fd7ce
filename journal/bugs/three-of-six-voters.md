# Three of six voters cannot elect a leader (open)

**Found by** the storage tester, a model, by reading. `MembershipTest.resumesWithThreeOfSixVoters` confirms it in the simulator, and is marked as expected to fail.

**How it shows.** A replacement has six voters from the learner's promotion until the replaced voter's removal. If the replaced voter is dead and two more fail in that window,
three replicas run, but the shard stops until one of the two returns (`resumesWithFourOfSixVoters`). That takes three failures, and loses nothing.

**Why it stays.** When node 6 replaces node 5, the old quorum {1, 2, 5} and the new quorum {3, 4, 6} are disjoint. The second may elect only once it knows that the first no longer can,
and that takes a message. So every safe protocol has a moment at which both sets exist and neither can proceed. Joint consensus has it too. Letting the new five elect once they know that
the promotion is committed would shorten the window, not close it, and was not built.

**No protocol closes the window.** Suppose that any three running replicas of the old or the new five could always proceed. Before the change, {1, 2, 5} can, and after it {3, 4, 6} can.
Whether a set proceeds when cut off depends only on its members' states, and one step changes one node's state. Both must never be able to proceed, since a partition between them would fork
the shard. So some step first disables {1, 2, 5}, and only a later one enables {3, 4, 6}. A failure of the other three nodes between those steps stops the shard.
