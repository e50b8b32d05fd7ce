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

## A record layer of our own

With the engine, TLS was still a quarter of the transport's time, mostly in cache misses on BoringSSL's state of each connection. In a9a43cc5 a gateway releases the engine after the WebSocket upgrade, and protects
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

## Why it was removed

A model that had not written the record layer reviewed it against RFC 8446, and ran it against real peers on loopback. It found no reuse of a nonce and no accepted forgery. The handover is sound: the trial decryption
accounts for session tickets and early key updates, and an incomplete record stays with the reader.

| Peer | Uses the record layer | Result |
| --- | --- | --- |
| Chromium 156 | Yes | A login, 122 messages and a clean close |
| Node.js 20 | No | A login, 121 messages and a clean close |
| OpenSSL 3.0 with AES-128, also with padding to 4,096 bytes | Yes | Three key updates, of which two request and get an answer; the close frame and `close_notify` |
| OpenSSL 3.0 with its default, AES-256; with ChaCha20; with TLS 1.2 | No | The same, without key updates in TLS 1.2 |
| JDK 25 with its default, AES-256; with AES-128 | No; yes | Three key updates, each followed by a ping and its pong |

| Finding, by reading | Effect |
| --- | --- |
| It never starts a key update, and counts no records against the limit of 2^24.5 for AES-GCM (section 5.5) | 20 records a second reach that count in 14 days. The limit is for full-size records, so a margin remains. Whether the engine enforces it was not checked |
| A `KeyUpdate` that is split over records is refused, although section 5.1 allows it | No tested peer sends one |
| Every alert counts as an orderly end, whatever its length or description; a record without a content type gets `bad_record_mac` instead of `unexpected_message` (section 5.4) | Wrong diagnostics |
| The reflection and the key log callback also run with `-Dthrong.openssl=false` | If Netty renames the field, no server with BoringSSL starts, and the documented switch does not help. If it changes the field's meaning, native code gets a wrong pointer |
| The traffic secrets pass through strings and arrays on the heap | A heap dump decrypts recorded traffic |

None of these is an exploit. But the gain is about 4 of 30 µs per session-tick, only for peers that prefer AES-128, and none for sessions on UDP. That does not pay for about 500 lines of TLS of our own,
a dependency on Netty's internals, and two record layers that the client's cipher order selects between. The engine protects all records again, and
[experiments/tls-record-layer](../experiments/tls-record-layer/README.md) has the patch and the script of these runs. The HTTP upgrade stays on the handshake thread.
