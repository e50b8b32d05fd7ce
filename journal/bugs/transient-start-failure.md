# Nodes that started before DNS stayed down

Found by the operations tester, a model. After a power cut, nodes whose `host` did not resolve yet exited with status 2, after which the systemd units do not restart them.

## Cause and fix

A failed lookup and a failed bind were reported as invalid options. Both can end by themselves, so they now give status 1, with the same one-line message.

## Tests and cost

`ServerStartTest.exitsWithStatus1IfHostDoesNotResolve` and `exitsWithStatus1IfPortIsInUse`. Under systemd, a misspelt host now gives a restart loop.
`UdpListenerTest.namesTheOptionOfAPortThatIsInUse` expects the new exception type.
