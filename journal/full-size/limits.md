# The next limits

| Question | Cluster |
| --- | --- |
| What breaks first in `market-faults.json`, `drift.json` and `flash-mob.json` at scale 1? Does a node gain from a fourth CPU? | 26 nodes, 27 gateways, of which 2 each are spare |
| Do 1,000 node processes form a cluster within two minutes, and carry a surge? | 50 machines of 20 nodes, 4 gateways |
