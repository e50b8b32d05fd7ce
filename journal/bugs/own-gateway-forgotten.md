# A client forgot its own gateway's address

**Found by** the tester of leads, a model. With the seeds dead, a client whose connection to the survivor closed dialled only the dead gateways.

**Cause.** The known addresses were the seeds and the latest list of candidates, which omits its sender's failure domain.

**Fix.** Both libraries also keep the addresses of the session's last three gateways.

**Test.** `FailoverTest` in Java, and `failover.test.ts`.

**Cost.** None measured.
