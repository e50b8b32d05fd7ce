# The WebSocket's TLS path

## Problem

Only plaintext sockets bypassed Netty's write queue, although users run TLS. With 1,400 dancers over TLS, a gateway's
session threads took 30 µs per session-tick. One profile of the process:

| Part | Share |
| --- | --- |
| `send` and `recv`; on loopback a send also runs the receiver's input | 29% |
| The `SSLEngine`, which is BoringSSL | 17% |
| Netty between the frame and those two, when writing: contexts, promises, queues and buffer allocation | 7% |

The client also ran Netty's WebSocket decoder and aggregator, so there were two frame codecs and two direct writers.

## Options

| Option | Result |
| --- | --- |
| Keep `SslHandler` for the handshake, then take its engine | Not built: its buffered input and pending writes would have to move too |
| Drive the `SSLEngine` from the start, with buffers per thread | Chosen. Handshakes, key updates and alerts share one loop |
| A record layer of our own over the JDK's AES-GCM | Rejected: it would save part of the 17%, at the risk of a cryptographic mistake |
| Register the descriptors with epoll directly | Not built: about 3% of the profile, and other platforms would need a second read path |

`dev.throng.client.netty.internal` now has the one writer, TLS reader and frame codec of both ends. Plaintext takes the
same path without an engine. A frame, its voice, its fragments and a due ping take one system call.

## Gain

The two commits ran at the same time on the same 8 cores of a shared Xeon virtual machine, with a load average of 46 to 69.
Each had 700 dancers, 5 nodes and one gateway. Times are µs of thread CPU per client-tick; so few clients per thread
inflate them with wake-ups.

| Threads | Before | After |
| --- | --- | --- |
| Gateway's sessions | 36.6, 33.7, 38.1 | 36.8, 29.5, 34.6 |
| Bots | 77.6, 75.0, 78.6 | 75.7, 68.9, 75.1 |

That is about 2.5 µs in the gateway, with no gain in one pair, and about 4 µs in a bot. What remains of the socket path is mostly the kernel and the engine.

## What failed

The first version passed with the JDK's engine and failed `SocketWriterTest` with BoringSSL's, in two ways.

- A TLS 1.3 server reports the end of its handshake only in a further `unwrap`, without input.
- After a corrupt record the engine first produces the alert, and throws in the following `wrap`.

## A record layer after all

With the engine, TLS was still a quarter of the transport's time, mostly in cache misses on BoringSSL's state of each connection. A gateway now releases the engine after the WebSocket upgrade, and protects
further records with two `TlsTrafficKey`s of under 100 bytes and the thread's OpenSSL context. BoringSSL still runs the whole handshake.

| Risk | Answer |
| --- | --- |
| A wrong key or sequence number, and so a reused nonce | `TlsKeyCapture` uses a key only if it decrypts the engine's latest record in that direction, which must be application data. Otherwise the connection keeps its engine |
| Other versions and ciphers | Only TLS 1.3 with `TLS_AES_128_GCM_SHA256` qualifies. Others keep the engine, as all do with `-Dthrong.openssl=false` |
| Key updates, alerts, padding, invalid records | `SocketWriterTest` runs them against the JDK's TLS, except for padding. A key update that is split over records is refused |
| Netty has no option for the key log | It is set through a protected field of its context. A server with TLS does not start if that field disappears |

A session thread with 800 WebSockets and no views sent 850 bytes and read one input per tick, on a shared and loaded EPYC virtual machine. The versions ran alternately.

| Version | µs per session-tick | Bytes allocated | Share outside the kernel, in one profile |
| --- | --- | --- | --- |
| Engine | 24.8, 24.2, 22.9 | 145 | 40% |
| Traffic keys | 21.0, 20.6, 17.8 | 40 | 31% |

Netty's pipeline and dispatch remain about 8%. The HTTP upgrade has moved from the session thread to the handshake thread, which is 0.16 ms per login by an earlier profile.
