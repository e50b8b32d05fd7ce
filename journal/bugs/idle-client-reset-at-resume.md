# A short reconnect reset a client that sends few inputs

Found by the clients tester, a model, on real processes. Five of five clients that sent an input every 10 s, as the TypeScript library did in a hidden tab, were reset by a reconnect of 100 ms.
A pinned avatar had just walked beyond 500 m, and was still in their first tier.

**Cause.** A cursor has no times, so `OwnHistory` takes the age of its own version for the length of the absence. An avatar without inputs has no new versions.
A cursor's stranger that is out of range resets the view if that age is over 8 s.

**Fix, for hidden tabs.** The library sends its idle input after 1 s instead of 10 s, so an absence of 5 s stays within the 8 s. A hidden tab now causes one version a second.

**Open.** A client that sends inputs more rarely can still be reset. The gateway is unchanged: to end the entry without a reset whenever it has the stranger's versions would tell a forged cursor whether the gateway knows
a distant entity, and to do so for an unknown entity would lose versions silently. Untried: to accept an earlier version in range, within the 8 s, as proof of a short absence.

**Tests.** "a hidden tab sends an input every second" in `session.test.ts`, which failed before. `IdleResumeTest` has the gateway's side, with the open case as an expected failure.
