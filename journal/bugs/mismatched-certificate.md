# A certificate with the wrong key passed a rolling restart

Found by the operations tester, a model. A `gateway.pem` with a new certificate and the previous key gave ready nodes whose every client handshake failed, with no log line.

## Cause and fix

The TLS contexts accept any pair. A starting server now runs a handshake in memory against `node.pem`, and against `gateway.pem` if it has a gateway, and checks the leaf's validity period.
A wrong key or an expired certificate gives status 2. One that is not yet valid gives 1, since the clock may be unset after a boot. Failed client handshakes are counted and logged.

## Tests and cost

`ServerStartTest.exitsWithStatus2IfGatewayKeyIsNotTheCertificates`, `TlsContextsTest` and `ChannelTransferTest.countsHandshakeThatTheClientRejects`.
A server with an expired certificate no longer starts. One that expires while the server runs shows only as failed handshakes.
