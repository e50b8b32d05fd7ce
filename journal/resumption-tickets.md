# Resumption tickets

## Problem

Every client held two idle, authenticated standby connections for failover. At the login rate of `headliner.json`, 106 a second on each gateway, their TLS handshakes (160 a second, from 30 to 60 s)
raised the median machine's p99 from 85 to 118 ms. They tripled the descriptors, and a resume on a standby used TCP, so that one loss made it late ([bugs/resume-retransmission.md](bugs/resume-retransmission.md)).

## Design

A native client whose UDP path works holds a ticket instead. [udp.md](../docs/udp.md#resumption-tickets) has the formats.

1. After `Login` or `Resume` the client asks for a **ticket**, and gets it with a secret. The gateway also names two **targets** in two other failure domains, outside its zone where possible.
2. When its connection becomes suspect, the client sends each target a `TicketHello` of 1,200 bytes: the target's identifier, a client nonce, the ticket, and an HMAC under the secret.
3. A target that can open the ticket draws a gateway nonce and a connection identifier, derives two keys, and keeps that half-open connection for 2 s. When it knows its health, as for a `Ping`,
   it answers once, with 1,200 bytes: its nonce, and a datagram under the new keys that says whether it can serve.
4. The client sends `Resume` and its inputs in ordinary datagrams to the first target that can. The first authentic one creates the gateway's `ClientChannel`.

That is one round trip before the resume, as with a standby's `Ping`. It follows TLS 1.3's PSK handshake without early data.

| Value | Derivation |
| --- | --- |
| Master key | HKDF-Extract of `token.key`, with the salt `throng ticket 1` |
| Claims | The cluster's identifier, the token's `Identity`, the client's `sessionId`, and the expiry: the token's, but at most 30 minutes after its verification |
| Ticket identifier | The first 16 bytes of HMAC-SHA-256 of the claims, under a key that is expanded from the master key. It is synthetic, as in SIV, so issuing needs no random source |
| Sealing key, secret | HKDF-Expand of the master key with the identifier. The ticket is the identifier and the claims under AES-128-GCM. Each key seals one plaintext, so its nonce is constant |
| Hello key; client's and gateway's key | HKDF-Expand of the secret, with a label; for the latter two also with both nonces |

## Threats

| Threat | Answer |
| --- | --- |
| Replay of a hello, also after a restart | It gets a new gateway nonce and so new keys, which only the secret's holder can derive. It has no effect on a session. No replay cache exists, so none can be lost |
| Replay to another gateway | The HMAC covers the gateway's identifier. The keys would differ anyway |
| Replay of an answer or of data | The keys depend on the client's nonce, which is new for each attempt, and the client takes one answer for each. Data has the existing replay window |
| Key or nonce reuse | Both ends contribute 128 random bits to each connection's keys |
| Amplification | A hello gets at most one answer, of its own size, and none unless it is authentic. Nothing else is sent until a datagram under the new keys shows that the answer was received at that address |
| Floods | A thread accepts 16,000 authentic hellos in 2 s, which also bounds its half-open connections. Beyond that, clients fail over by WebSocket |
| A ticket seen on the wire | It is useless without the secret, and hides the avatar. Two failovers with one ticket are linkable |
| A stolen ticket and secret | They allow only `Resume` of that session until the expiry, and no `Login`. A further ticket needs a token |
| Bans, later logins, logouts | A ticket replaces only the token check. The avatar's owner judges the `Resume` as any other |
| Token expiry | The ticket expires with the token. The client renews it at half its lifetime with a current token, and opens standbys 20 s before the expiry if that fails |
| A removed token key | Tickets outlive it by at most 30 minutes. Changing `token.key` voids them at once; a failover before the next renewal then takes 200 ms and a TLS handshake longer |
| A leaked `token.key` | Its holder can already log in as anybody. It can now also decrypt recorded ticket connections, which have no forward secrecy, but normally last at most about 30 s |

## Review

A model that had not written the design reviewed it, found it sound, and asked for five changes.

| Finding | Outcome |
| --- | --- |
| Two clusters may share `token.key` | The claims name the cluster |
| A studio's login service holds `token.key`; a secret that only servers have would be better | None exists: `node.pem` may differ between servers, and operators and Prometheus hold `admin.token`. With a JWKS, the login service does not need `token.key` |
| 4,000 hellos a second could be reached by the loss of a zone, and forged hellos use that budget too | Raised to 8,000; a zone's loss at full size causes 2,000 to 6,000 per thread (calculated). A forged hello costs about as much as an authentic one, and only that work distinguishes them |
| Tests of replay after a restart, another session, `Login`, expiry and bans | `TicketTest`, `TicketsTest` |
| The second migration must not add latency | It is make-before-break. `TicketTest` requires that no input takes over 100 ms in it |

## Review of the code

Another model reviewed the implementation, and found two faults. `TicketTest` failed for each before its fix.

| Fault | Fix |
| --- | --- |
| The expiry was checked only in the hello. The holder of a stolen ticket could keep an idle connection open with pings, and resume at any later time | `Resume` checks the expiry too, and gets close code `UNAVAILABLE` after it |
| A request with an empty token gave 30 new minutes at any time. So a WebSocket could get tickets long after its token's key had been removed | The 30 minutes count from the connection's opening. A client that gets no ticket asks with a token 10 s later |

| Subject | No fault found |
| --- | --- |
| Derivation | It matches the table above. No label is a prefix of another, and both nonces have a fixed size |
| Comparison | `MessageDigest.isEqual` and GCM's tag; the claims are decoded only after the tag |
| Nonces | Both ends use `SecureRandom`. A repeated hello gets a new gateway nonce, and a client encrypts nothing before an authentic verdict |
| Binding | The cluster is in the claims, and the gateway under the HMAC. `Login` and another `sessionId` are refused, and a resume cannot replace a session at the avatar's owner |
| Amplification | One answer of the hello's size; a challenge is no larger than its cause |
| Half-open state | At most 16,000 connections per thread |
| Parser | The size is fixed, and the one length is checked before its use |

It left three limits, which have been removed since. Nobody else has reviewed these changes.

| Limit | Change |
| --- | --- |
| A client that ignored the redirect to a WebSocket kept its ticket connection past the expiry | The connection ends at the expiry, once it is 90 s old |
| Forged hellos used the budget, at 77 Mbit/s per thread | Only authentic hellos count, and an avatar may have 12 in 2 s. A forged one needs no budget: it has 1,200 bytes, in which an attacker could send twenty small datagrams. Whoever can replay an avatar's hellos can still make that avatar's failover use a WebSocket |
| Four resumes with an ended session's ticket displaced the live connection | Ticket connections have their own limit of four, and an attached one is displaced last |

## The WebSocket of a resumed session

| Option | Assessment |
| --- | --- |
| Stay on UDP alone | A crash would take 240 ms to notice, blocked UDP would need a failover, and a slow downlink would lack the WebSocket's resets, all for the rest of the session |
| Attach a WebSocket to the stream | No second resume, but the socket must reach the thread that holds the stream, and it is a second handshake protocol |
| **Migrate to a WebSocket** | Chosen. After a random 10 to 30 s the gateway redirects the session to itself. That is the existing migration, and costs a second resume when the failure is over |

Until then a ticket connection repeats its oldest segment on a timer, carries its close code in the stream, and is closed after 10 s without a datagram. A client that does not read drops
incoming segments, so the gateway's window fills. If UDP fails, the client fails over again, by WebSocket if the targets do not answer within 200 ms.

A client whose UDP has not worked for 5 s, or that has no ticket or no targets, holds standbys as a browser does.

## Rejected

| Option | Why |
| --- | --- |
| A stateless cookie, then the ticket | The health answer must wait for up to 150 ms anyway, which is state. A cookie would need a replay cache, and a lost datagram with the cookie would stall those behind it |
| The resume in the hello | It could be replayed, and a resume closes the session's live connection |
| Targets in adjacent areas only | A lost gateway's 6,000 sessions on 8 neighbours would cost each 1 s of CPU time (calculated from 1.35 ms a resume). Targets are chosen by the session's area key instead, so a group stays together, and the area balancer moves it later |

## Results

| Simulated | Standbys | Tickets |
| --- | --- | --- |
| A paused gateway at 75 ms with 1% loss: seeds of 1 to 40 with a late client | 13 | 0 |
| Two gateways lost just after a burst of logins, at 75 ms | About 1 s | Within 575 ms |

`benchmarks/gateway-loss.json` kills two of six gateways, with about 2,000 sessions each. The commits ran alternately on an otherwise idle EPYC virtual machine, with TLS, the servers on 20 CPUs and the bots on 12.
d6731d72 also has other changes, and its admission refused 8 to 12% of the avatars. **All six runs were void, and none met 500 ms.**

| Commit | Recovery p50, ms | Recovery p99, ms | The bots' worst lag p99, ms | The gateways' worst `build` p99, ms |
| --- | --- | --- | --- | --- |
| af78fd53, standbys | 580, 598, 676 | 1,667, 3,404, 2,361 | 912, 2,105, 1,791 | 134, 51, 69 |
| d6731d72, tickets | 1,094, 660, 586 | 3,918, 2,059, 1,000 | 2,961, 1,440, 1,328 | 233, 146, 79 |

The gateways were late for one second, and the bots for five to eight. A profile of a smaller run showed three causes in the client, which have been changed since. Their gain at this size is not measured.

| Cause | Change |
| --- | --- |
| A late thread reached the 200 ms timeout before it had read the answers to its hellos, and started TLS handshakes, which made it later | Timeouts wait until 100 ms after a stall of the thread, by at most 1 s (`ClientLoop.deferTimeout`). That also keeps a client on a gateway whose stall it has shared |
| The bots waited on ticket sockets with epoll, and read one datagram per cycle | Open ticket connections are polled, as the others |
| The migrations to WebSockets began after 2 s, at 25 a second on each target. Over many targets that is no pacing | A random 10 to 30 s |

With the first two changes, 133 of 240 UDP clients lost their gateway on three CPUs and recovered in 354 ms (p99), in a run that passed. WebSocket clients on standbys took 353 ms there.
In the simulator, 90 UDP seeds and 20 WebSocket seeds passed; the first 60 had 9,956 ticket connections.

The cost of a resume on the gateway was not measured again. Of its 1.35 ms, a ticket saves the TLS records and the UDP offer, 0.24 ms (calculated); most of the rest is the view.
