# Slow gateways

## Problem

Balancing counted sessions, so a slow gateway kept them. With 42 gateways of 1,660 sessions each, hosts stole 15 to 50% of single machines, whose
`build` p99 was then 70 to 130 ms against 25. One gateway has 2.4% of the clients, so it decides the p99.

## Design

| Option | Result |
| --- | --- |
| One lateness figure | Rejected: a gateway that stops for 60 ms looks no later than busy peers once it is half empty. So delay and backlog are separate |
| Round trips of lease renewals | Rejected: an embedded gateway renews only with its own node. Every gateway now sends 25 echo requests a second |
| Treat a slow gateway as draining | Rejected: every client would get a new standby list, and each standby there would need a new handshake |
| Refuse logins | Rejected: a client may know one address only. A redirect falls back to the slow gateway |
| Clients report their standbys | Rejected: it adds state to every session. A redirect lists its acceptable targets instead |

## What failed

`SessionBalancerTest` runs the control loop around a model in which sessions cost CPU time, with 15% noise. In one case 12 of 42 machines run at 20 to 53% of the speed of the others.

| Refill rule | Redirects from 120 to 420 s |
| --- | --- |
| 1% of the configured capacity a second. The limit ran ahead of the balancer's tolerance | 23,461 |
| 5% of the usable capacity a second, without tolerance. Single punctual samples raised it until the gateway was late again | 2,131 to 3,769 |
| The same, after 2 s of consecutive punctual samples (chosen) | Under 1,660 |

Targets saturated when their limit was 50 or 45 ms of work a tick, since their lateness is noisy and lags their session count. They did not with 40 ms.

Migrations to standbys are fast enough for a session to move twice within a tick, which reordered a voice frame. A session now stays at least 100 ms.

## Results

| Run | Result |
| --- | --- |
| Simulator, 4,500 sessions on 3 gateways, `slowCpu` | 1,532 redirects, no reset; recovery p99 163 ms, worst-window p99 56 ms |
| Simulator, 900 sessions, with the refill | 545 redirects; the longest input delay outside the recovery was 59 ms |
| Simulator, all of 42 gateways slow, each fault in turn | No redirect |
| Real processes on a shared machine, 90 sessions on 3 gateways, each fault in turn | Pass; both slow gateways were emptied, and a healthy one shed only to refill another |

Partial shedding has run only in the model. The tolerances and the 40 ms limit are estimates, not measured on loaded machines.

## The first full-size run

The estimate of 20 ms was wrong. In `field` at scale 1 on 52 gateways (seed 8101), each gateway had redirected 2,000 to 10,000 sessions after 215 s,
and session counts ranged from 31 to 2,540. Four machines had 36 to 42% steal. A migrated session also cost more there, since it left the loopback
interface for the virtual network, so the targets became late in turn. The model has neither effect.

A gateway now sheds for its backlog only when it is saturated, which a backlog of three ticks shows. The price is that a gateway with up to 50 ms of work
a tick keeps its sessions; the test of unequal machines had allowed 48 ms.
