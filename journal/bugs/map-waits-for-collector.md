# The map took 17 s after its collector hung

Found by the clients tester, a model. `GET /api/map` on a healthy gateway took 17 s just after the collecting gateway was paused. The viewer gives up after 5 s.

## Cause and fix

The request itself refreshed the copy, with the command timeout of 15 s. The refresh now runs in the background, and a request waits for it for 1 s. It then gets the previous copy, or the server collects the map itself.
A shorter timeout alone would not do: a healthy collector takes 2 s when some server does not answer, and the fallback takes 2 s more.

## Tests and cost

`AdminApiTest.answersMapWhileRequestToHungCollectorIsPending`. A server without a recent copy collects the map itself whenever the collector takes over 1 s.
