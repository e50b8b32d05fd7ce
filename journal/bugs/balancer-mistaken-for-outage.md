# Two cut-off gateways behind a load balancer looked like an outage

**Found by** the web tester, a model. A fifth of the logins through HAProxy took 6 to over 40 s.

**Cause.** The clients counted connections that had reported a disconnection, not gateways, and after four made one attempt every 5 s. `haproxy.cfg`
checked only the TCP port.

**Fix.** The clients keep one connection to each disconnected gateway, and retry a balancer at once after a negative answer, up to eight times. A
session whose candidates are all disconnected still slows down. HAProxy checks `/ready`.

**Test.** `FailoverTest` in Java, and `failover.test.ts`.

**Cost.** In a real outage of at most three gateways, a login through a balancer without a readiness check makes up to two attempts a second instead
of one in 5 s (calculated).
