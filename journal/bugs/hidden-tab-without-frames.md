# A hidden tab sent no idle input while it got no frames

**Found by** a fix tester, a model, on real processes with `document.hidden` emulated in Node.js.

**Symptom.** A hidden tab that had reconnected to a cut-off gateway ended as `EXPIRED` when it moved to another one after a cut of 70 s.

**Cause.** Only a view frame triggered the idle input, and a cut-off gateway sends none after a resume. So that gateway had no evidence of a sending client.

**Fix.** The session's poll, which a worker drives in a hidden tab, also sends the idle input. It does so only with an active connection, so an offline tab does not fill its queue. Frames still trigger it, for pages that forbid the worker.

**Test.** "a hidden tab without frames sends idle inputs while it is connected, until its queue is full" in `session.test.ts`, which failed before. The tester's script passes on real processes with the fix (one run).

**Cost.** One queued input a second while the gateway sends no frames. After 68 minutes of that the queue is full, and [the evidence can lapse](input-evidence-lapses.md).
