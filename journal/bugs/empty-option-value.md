# An empty variable founded a new world

Found by the operations tester, a model. With `THRONG_DATA_DIRECTORY` set but empty, restarted nodes used their working directories, founded a new cluster and became ready.

## Cause and fix

An empty variable overrode the configuration file, and an empty path is the working directory. An empty `bind-host` was loopback likewise.
A blank value is now refused with status 2, from a variable, the file or the command line, and the message names the option and the source. Every command refuses a blank path or text.

## Tests and cost

`NodeOptionsTest.refusesEmptyValueFromEverySource`. A template that leaves an unused variable empty must now omit it.
