# The studio's requests

## The map

`GET /api/map` made one server ask all others for their status every second, as long as any viewer was open. Gossip already has each region's leader, leaves and count, and lacks only the densest crowd.
Advertising that would have added gossip to every run for the sake of one page. The collector instead asks the leaders of the eight regions with the most avatars per area. It can miss a small crowd in a large region, once more than eight nodes lead regions.

## Times

[`time-requests.mjs`](../experiments/admin-api/time-requests.mjs) ran once against five new nodes. They shared three CPUs with it, on a virtual machine that had about 20% steal over the run, so these are upper bounds.

| Request | One at a time, p50 | In bulk, through one node |
| --- | --- | --- |
| Settings with 1 area; with 256 | 28; 81 ms | |
| A cue | 97 ms | 20 at once in 1.3 s |
| Find an avatar; list an area | 49; 50 ms | |
| `setRoles` | 100 ms | 590 a second from 100 connections, and 990 from 200 |
| A grant | 82 ms | 220 a second to avatars, and 180 to one object |
| Find or remove an object with 4,000 items | 51; 50 ms | |
| The map | 7 ms | 720 a second |
| `throng avatar get` | 6.1 s | |

Two earlier attempts with 400 and 1,000 concurrent requests exceeded the port's 512 connections, since Node.js opens more than it has requests.

The command line was the worst gap. It started with the bots' JVM options, whose collector alone took 2 s of kernel time. Without a server to answer, two runs each:

| JVM options | CPU seconds |
| --- | --- |
| Those of the bots | 4.6; 4.6 |
| The serial collector and C1, now used by the commands that send one request | 1.8; 2.0 |
| Those and a class data archive | 1.4 once it exists. Not used, since it needs a writable directory |
