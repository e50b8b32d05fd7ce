# Runs of the main job on separate machines

Every attempt since the [baseline](baseline.md), with the question that it was to answer.

| Question | Cluster |
| --- | --- |
| Does the coordinator work between machines, and how many sessions can a machine of 8 CPUs carry within 90 ms? | 5 nodes, 3 gateways |
| With cell subscriptions and I/O threads, what is the bottleneck at a quarter of the size? | 28 nodes, 30 gateways |

## Rehearsals with three gateways

Nodes had 3 CPUs, and each gateway shared a machine of 8 with its bots. All bots audited their views, since there were under 20,000. Neither run had cell subscriptions or group streams.

| Run | Sessions a gateway | Result |
| --- | --- | --- |
| `headliner-ramp.json` at 0.025, seed 32001 | 1,778. The rest were refused, because admission keeps two gateways in reserve | p50 48 ms, p99 79 ms, worst window 98 ms. Nodes took 7 µs per avatar-tick and gateways 21 |
| The same in 130 s, seed 32002, with `session-capacity` 16,000 | 3,835 | Void: the bots took 34 µs a tick and fell up to 713 ms behind. While they kept up, p50 was 59 ms and the best machine's p99 88 ms. Nodes took 6 µs and gateways 22, of which 9 was the kernel |
