# A login into a full cluster was answered after more than 5 s

**Found by** the tester of the reproduction scripts, a model, as a lead on starved CPUs: six logins near 88% of the capacity took 5.0 to 5.9 s.

**Symptom.** The simulator shows it without a fault or a slow CPU. With ten logins and five logouts a second in a full cluster of 250, answers took up to 6.1 s, and up to 5.3 s in 0.2.0.

**Cause.** A search ended at its timeout of 4 s only while it lacked the quota, or no node advertised room. A logout can grant the quota just before that. The spawn point's owner then has 900 ms,
and each fallback node 300 ms. Advertisements omit reservations, so a node that advertises room may grant nothing, and the number of attempts had no limit.

**Fix.** In a cluster above 85%, where a hotspot refuses entries at once, a search without a grant is refused after 4.5 s. The slowest answer of that workload is now 4.65 s.

**Rejected.** Refusing at any load would refuse logins that only a failover delays. Asking each node once in turn would discard every grant that takes over 300 ms.

**Test.** `PartyAdmissionTest.loginsIntoFullClusterWithLogoutsAreAnsweredWithinFiveSeconds`, which failed without the fix.

**Cost.** A login that would have landed after 4.5 s is refused, and another takes its capacity: 876 of 2,446 logins were refused in three seeds, against 867 of 2,443.

## Leads that were not reproduced

- The same tester saw one login without an answer for 30 s at 62% of the capacity, while six clusters shared nine CPUs. No server log was kept. With six CPUs for one cluster, the slowest login of that
  script took 3.0 s, here and in 0.2.0 (one run each, CPU steal under 1% in the first). That is the fallback after 2.5 s. [Slow grants](slow-grants-prolong-login.md) could prolong a search that much.
- The admission tester saw a burst of large parties without answers after 5 s, while three clusters shared six CPUs and single logins took 2 s. In 44 simulated bursts of 12 or 16 parties, the slowest answer took 4.5 s. [A home split](home-split-restarts-login-timeout.md) can add to that.
