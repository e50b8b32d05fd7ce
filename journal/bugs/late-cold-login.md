# A cold login can be late on a lossy link (open)

**Known from** the list of known issues, which names a round trip of 75 ms with 1% loss. A fixer, a model, looked for a test.

**Symptom.** A login whose first four connections lose their SYN is answered after 1,304 ms, against a deadline of 1,075 ms (simulated). With three it takes 854 ms.
Random loss did not show it: the slowest of 900 simulated logins took 632 ms. The simulator has no TLS and loses no handshake packet, so real logins have less slack, and fewer losses may suffice.

**Cause.** A cold login takes five round trips over TCP, which repeats a lost SYN after 1 s. The client tries further gateways 150 ms apart.

**Not fixed.** No deadline holds for every pattern of loss. Opening more connections at once would make a late login rarer, but multiplies the handshakes in a burst of logins.

**Test.** `ColdLoginTest.loginThatLosesFourSynsIsAnsweredInTime`, an expected failure.
