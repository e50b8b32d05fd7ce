# Idle standbys filled every gateway

**Found by** the client tester, a model. After two of five gateways failed at the admission limit, a client that changed networks was refused 219
times, and expired.

**Cause.** The limit plans three connections for each avatar, so two failures leave none free. A full gateway refused before it knew whether a
connection would carry a session.

**Fix.** A full gateway accepts up to 500 more connections. Each that authenticates displaces an idle one, which must be over 2 s old so that it is
not itself about to resume. Without such a one it is refused.

**Test.** `ConnectionLimitsTest.newConnectionDisplacesAStandbyOfAFullGateway`. The test of the limit expected a refusal before `Hello`; it now expects
it after, and checks the 500 too.

**Cost.** While standbys exceed the room, they displace each other, and each such attempt costs a token check beside its handshake.
