# The speed limit after an outage

## Problem

After a 70 s outage, the audit saw inputs wait 5.6 s more than 10 s later. An avatar saves 200 steps and earns 21 a second, so a backlog at full speed drains at one input a second.
In `OutageSessionTest`, about 1,600 inputs were still waiting 10 s after an outage of 90 s. With the credit, at most two are.

## Options

| Option | Assessment |
| --- | --- |
| Let any idle time earn without a cap | A client could withhold its inputs for a minute, and then cross 1.5 km at once |
| The leader credits the time since it last applied an entry | A follower applies its last entries when it wins, and a restart replays the log, so both would measure nothing |
| **Replication measures the time without a working leader, and the leader commits that credit** | Chosen. No client can cause it. A restarted leader does not know the time, and credits a full queue of 4,096 steps |
| **A session renewal credits the time without inputs** | Chosen, for a region that ticks while its gateways are cut off |

The first version of the renewal counted time twice, as ordinary earnings and as credit, which would have allowed twice the speed. It now credits only an avatar that earns nothing.
A credit expires after 15 s. An avatar in a channel gets its credit [from the source region](bugs/handoff-not-credited.md).
