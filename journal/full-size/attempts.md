# Runs of the main job on separate machines

Every attempt since the [baseline](baseline.md), with the question that it was to answer.

| Question | Cluster |
| --- | --- |
| Does the coordinator work between machines, and how many sessions can a machine of 8 CPUs carry within 90 ms? | 5 nodes, 3 gateways |
| With cell subscriptions and I/O threads, what is the bottleneck at a quarter of the size? | 28 nodes, 30 gateways |
