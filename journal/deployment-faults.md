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
