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
