# Time from neighbours only

## Problem

Adjacent regions must tick within 5 ms of each other, so that a handoff misses no tick and a gateway sends one frame for all its regions. There may be
no global clock or barrier, and a stalled region may delay no other.

## Options

| Option | Verdict |
| --- | --- |
| Wall clocks, or a master as in BigWorld | Excluded by P8 |
| Wait for each neighbour's tick, as in conservative parallel simulation | One dead neighbour stops everyone |
| Average the neighbours' clocks | A paused neighbour drags the average |
| Follow the neighbour furthest ahead, adding half the round trip | In the design's model of 600 nodes, jitter made all clocks run 3.1% fast, with 100 to 305 ms of skew |
| **Follow the neighbour furthest ahead, adding nothing** | 2.5 ms in that model. Delay only understates a lead, so nothing runs away, and old or missing samples are ignored |

Gradient algorithms have a better worst case on long chains. The gossip overlay has a logarithmic diameter, so there are no long chains.

## Differences from the design

- One clock per node, not per region. A node's regions share a thread and a log write, so they should tick together, and a new child needs no
  start value.
- Samples travel with gossip ten times a second, not with each frame. At 1,000 ppm a clock gains 0.1 ms between two.
- A lead of whole ticks is added at once, since only the phase matters. A restarted node is in phase within 2.5 s.
- The slew is 2%, not 5%. At 5% a node that follows a lead gains 5 ms between two samples, which is its neighbours' whole allowance.

## Limits

The reported skew is a lower bound: the lead that a sample shows, less its network delay. A node that has just started or was cut off reports none
for 3 s. One fast clock sets the rate for all. The slew bounds that at 2%, but no metric names the node.
