# Faults that only a real deployment meets

## Name servers

With a silent name server, `/health` took 10 s although only addresses were configured: the JDK's HTTPS server resolves each caller. ZooKeeper and the JDK's HTTP client
resolve names on their own threads, and the Java client did so on its event loops.

| Option | Verdict |
| --- | --- |
| Fix each caller | Two of them are libraries without such a setting |
| The JDK's `networkaddress.cache.stale.ttl` | One caller per name still waits for the whole query, and reverse lookups remain (from its documentation; not tried) |
| A resolver provider for the server's JVM | Chosen. It makes no reverse lookup, waits 250 ms for a query, and then returns the last answer |

Returning the last answer at once would make the first connection to a moved name fail, hence the short wait. With five nodes on names and a name server that had gone silent,
`/api/cluster` took 0.46 s and listed all five. A node restarted in that state was ready after 5 s, with an address in `bind-host`, since its peers dialled it.

The admin port moved to Netty all the same. The JDK's server took its limits from undocumented units, closed idle connections above 200, and needed a second kind of TLS context.

## Credentials

Netty, ZooKeeper and the JDK each parsed the PEM files, and only Netty's result was checked at start. Now one parser feeds all three, and the check includes the peers' mutual handshake.

- Bouncy Castle parsed every block at first. The first admin call of a server then loaded its signed jars, and a test of duplicate processes failed once, apparently because a slower
  detection won the race. It now converts only PKCS #1 and SEC 1 keys.
- ZooKeeper takes an `SSLContext` from a supplier, but its server validates the client again with a trust store from a file. No cluster with TLS formed until it got an authentication provider too.
- netty-tcnative cannot set BoringSSL's signature algorithms, so Ed25519 and P-521 use the JDK's provider.

## `bind-host` in ZooKeeper

A member binds the host of its own entry, and announces that host for calls back. The first attempt gave it an address object with the advertised name and the bound bytes. ZooKeeper resolves
the name again before it binds, so that failed. The entry now has the bound address, and members ignore what another announces.

## Failure domains

The default was the host name, which differs between containers on one machine. It is now the kernel's boot identifier. That changes at a reboot, which is safe, since leaders count
the domain that a running process reports. Virtual machines that resume from one snapshot may share it, which refuses the cluster instead of risking it.

## Left

`zookeeper.forceSnapshotSync` skips the truncation of a follower's log. `FileTxnSnapLog.truncateLog` leaves the log closed when it fails, as it does on an empty member, so calling it is no
small fix. An ensemble per cluster identifier would remove the need for that option.

## Name resolution in 0.4.0

Only the name in `bind-host`, or else in `host`, must resolve at start. Later a server waits at most 250 ms for DNS before it uses a name's last address, and follows a moved name within about 5 s.

Kubernetes' service variables, which also start with `THRONG_`, are ignored.

## Credentials and their tests in 0.4.0

A key may be RSA, EC or Ed25519, in PKCS #1, SEC 1 or unencrypted PKCS #8. Blocks may be in any order, with other text, CRLF and byte order marks.
Client and peer sockets use BoringSSL where netty-tcnative loads and the keys are RSA, P-256 or P-384, and the JDK's slower provider otherwise.

At start, a server with TLS tries its files in the handshakes that will use them. It exits with status 2 if a key is not its certificate's, a certificate has expired, or
`ca.pem` does not accept `node.pem` as both server and client. It exits with 1 if a certificate is not yet valid. Failed handshakes of clients are logged, and counted in
`throng_statistic{name="clientHandshakesFailed"}`.

| Refused | Test |
| --- | --- |
| An expired, foreign or malformed token; a published secret or another algorithm | `ClusterOperationsTest`; `TokenKeyLoaderTest` |
| A plaintext peer, one with no or a foreign certificate, one from another cluster or with another rules jar | `PeerNetworkTest` |
| An admin call with no token, a wrong one, or a login token | `AdminApiTest` |
| A non-loopback node without credentials or TLS | `NodeOptionsTest` |
| A mutated, expired, foreign or replayed ticket; a login with one | `TicketsTest`, `TicketTest` |
| Oversized, text and random WebSocket frames | `WebSocketServerTest` |
| Replayed, reflected, altered and truncated datagrams, and random packets under a valid key | `DatagramValidationTest` |

Decoders are fuzzed with seeded random or mutated bytes: every record codec (`CodecFuzzTest`), session messages (`SessionVectorsTest`,
`ConnectionLimitsTest`), view frames (`ViewDecoderTest`, `view-decoder.test.ts`) and tokens (`JwtTokensTest`). The fuzzing is not coverage-guided.
