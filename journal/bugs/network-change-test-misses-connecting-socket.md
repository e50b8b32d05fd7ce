# The test of a network change missed a socket that was connecting

## How it showed

CI failed once: "a rejected token ends the session after a network change" got `EXPIRED` after 60 s instead of `UNAUTHORIZED`.

## Cause

The test was wrong, and the client right. `ThrottlingProxy.changeNetwork` cut only the connections that the proxy had accepted. A standby that had
fetched the valid token but was not yet accepted kept working. The session resumed on it, sent no input, and expired.

## Fix

Each socket names the network on which it was created, and the proxy cuts it if that network has ended. The assertion is unchanged.

## Test

With the change made just after a standby's socket is created, four of four sessions ended as `EXPIRED` through the former proxy, and four of four as `UNAUTHORIZED` through the new one.
