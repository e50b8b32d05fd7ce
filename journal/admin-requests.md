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

## Large inputs

[`time-large-inputs.mjs`](../experiments/admin-api/time-large-inputs.mjs) ran once against five new nodes, on 16 CPUs with it and at about 16% steal. Its requests went to all five.

| Input | Small | Large |
| --- | --- | --- |
| Access areas | 256 in 56 ms | 1,000 exceed the limit of 256, and are refused in 36 ms |
| Create shared objects | One in 72 ms | 10,000 at 1,290 a second |
| A page of their listing | 51 ms with one | 50 ms with 10,000; `throng object list` prints all in 2.0 s |
| A login | 108 ms | 100 ms among the 10,000 objects, and 99 ms after the bans |
| Bans | One in 68 ms | 100,000 at 1,420 a second. A banned login then ends in 12 ms |
| The servers' CPUs without players | 1.0 | 0.8 with all objects and bans |

A queue of 10,000 parties of two, each with one connection, first took 36 s to fill. Its four client processes were the limit: with eight, a second run filled it in 15.5 s, and the slowest first position took 367 ms.
The waiting logins raised the servers from 1.4 to 2.3 CPUs. Once there was room, the first 5,500 entered in 7 s.

## Variants of files

Of 49 rewritten forms of the show's settings and 50 of a scenario, with other encodings, line ends and spellings, none was misread. Each refused one got an error with its field or its line.
