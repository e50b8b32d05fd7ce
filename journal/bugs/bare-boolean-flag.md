# A bare `--tls` turned TLS off

Found by the operations tester, a model. `--config FILE --tls` served plaintext if the file had `tls=true`, and `--tls --config FILE` ignored the file.

## Cause and fix

picocli sets a bare flag to the opposite of its default, and asks for that default while it parses. `ConfigurationSources` then cached an empty file, since `--config` was still to come.
Bare flags now have the fallback value `true`, and the cache is keyed by the file. `--fault-injection` and `--skip-warm-up` had the same fault.

## Test and cost

`NodeOptionsTest.takesBooleanFromFirstSourceInAnyOrderOfArguments` tries all five boolean options with each combination of sources, in both orders. No cost.
