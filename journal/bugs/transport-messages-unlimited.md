# The transports' own messages bypassed the rate limits

## Symptom

The input tester, a model, sent over four million `PathPing` messages in 8 s on four connections, and 2.5 million WebSocket pings. No connection was closed.

## Cause

Only what reached `ClientChannel.onMessage` was charged. A `Segment` on the WebSocket could also have 40 KiB.

## Fix

WebSocket pings and pongs and the UDP transport's control messages count as messages. Authentic datagrams, segments and WebSocket fragments have a limit of their own, 1,000 a second, since one message can take several.
A segment over 1,391 bytes gets 4005. Forged and replayed datagrams are not charged, or anyone could close another client's connection.

## Test

`DatagramLimitsTest`, `WebSocketServerTest.chargesPingsPongsAndFragments` and `ConnectionLimitsTest.controlMessagesAndPacketsOfTheTransportAreRateLimited`. All failed without the fix.

## Cost

One more token bucket per connection. A client's pongs use one of its 200 messages a second.
