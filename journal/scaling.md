# Doubling a cluster during a surge

`ScalingTest` shows this for nodes in virtual time. [`double-and-shrink.py`](../experiments/scaling/double-and-shrink.py) does it with real nodes and gateways, by the manual's commands and API.
Five nodes of capacity 100 and two gateways of capacity 250 admit 375 avatars, and 680 come. Those who are refused wait in the queue. The script starts five nodes and two gateways once the metrics ask for more, and removes them after the fans have left.

The first run had all 14 servers and the bots on 11 CPUs of a shared virtual machine, with 6% steal.

| Seconds after the first login | Event |
| --- | --- |
| 23.5 | 97 avatars wait. The metrics ask for 7 nodes and 5 gateways, and the servers are started |
| 36.5 | They are ready, and both added gateways have sessions |
| 41.5 | Each added node has avatars, and all 680 are admitted, 108 groups of them from the queue |
| 139.8 | The fans have left, and the metrics ask for 5 nodes and 3 gateways |
| 142.8 | The added gateways have drained on SIGTERM, and the added nodes are removable |

So the added servers took load 13 to 18 s after their processes started. The 120 residents kept their sessions, and P1 and P2 held.
**The check was void.** It had 1,456 missed deadlines, nearly all from 27 to 35 s, while seven JVMs started on the CPUs of the running servers and the bots. The script now gives the added servers CPUs of their own.

**The second run passed**, on the same 11 CPUs with 2% steal, and a worst-window p99 of 65 ms. The servers were started at 21.9 s. Each added gateway had sessions by 39.0 s, each added node had avatars by 44.2 s, and everybody was admitted then.
The bots sampled no status, so P7, P8 and the capacity at the refusals were not checked.

The metric asks for three gateways even without load, since it keeps two in reserve.
