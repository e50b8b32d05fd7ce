# A power cut removed new credentials

Found by the power tester, a model. After `throng credentials` had reported success, a power cut left only a hidden staging directory.

## Cause and fix

The rename was not fsynced. `DurableFiles` now fsyncs the staging directory, its parent and each newly created ancestor, for credentials, restores and data directories.

## Test and cost

`CredentialsTest` reads the fsyncs from a flight recording. The cost is two or more fsyncs, once.
