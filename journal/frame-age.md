# Dating view frames at the client

## Problem

`field.json` at scale 0.1 on 16 nodes had six P4 violations of about 260 to 290 ms, while the nodes were overloaded in the login ramp.
One of the two clients read its first frame at 28.794 s and marked at 28.987 s, but the frame's versions had been superseded at 28.702 s.
The client took its fastest frame as instantaneous, and a first frame is always the fastest so far.

## Options

| Option | Assessment |
| --- | --- |
| Apply the settling time of a resume to logins too | Still wrong when every frame is delayed alike. Not built |
| Bound the clock by acknowledged inputs | Loose by a tick wait and a commit, and absent for a client that sends none. Not built |
| **Bound the clock by the login or resume, and by clock requests when a frame seems late** | Chosen. A delay can only make the bound older. It replaces three heuristics |

## Cost

The uplink's delay counts toward a frame's age, less a tolerance of 30 ms. By calculation, the timer expires between frames above a round trip
of about 160 ms. In one simulated run of `flash-mob.json` at scale 0.005, with a round trip of 100 ms and 2% loss, 0.098% of observations were marked.
The previous estimator was not measured on that run.

## Long paths

At 200 ms with 3% loss, 38% of the observations over UDP were marked, although a frame's true age on arrival was 100 ms. No exchange of messages can show how a round trip divides.

| Option | Assessment |
| --- | --- |
| Count a version as current until its region's next tick | 50 ms without an assumption, but it needs the proposal's tick in the stream and a signed age. Not built |
| Credit half the round trip | On a path whose delay is all downstream, the error has no limit. Not built |
| **Credit a third of the shortest round trip, up to 40 ms, after the first clock reply** | Chosen. Nothing changes on a short path |

If the uplink has no delay at all, a mark comes up to 270 ms after the version was current, which is 220 ms after its successor was due. A region whose commit was over 30 ms
late, and whose next one was on time, could then exceed 250 ms (calculated).

Together with the [repair changes](udp.md#the-tail-of-the-repair), simulated marks fell to 0.15% on that link, and from 0.113% to 0.008% at 100 ms with 2% loss. A loss-free link of 200 ms has none.
Real processes on loaded CPUs had 0.87% and 13% at 200 ms with 3% loss, and 0.003% at 75 ms with 1%.
