# An empty boolean on the command line meant false

## How it showed

The tester of the operators' fixes, a model, started a node with `--embedded-gateway=`, as an unset shell variable gives. It became
ready without a client address. The same tester saw an empty `THRONG_` variable make `--help` fail.

## Cause

picocli takes an empty boolean for false. It also asks for defaults when it prints help.

## Fix

A preprocessor refuses the empty value. A stricter type converter was tried first, and is not called for an option that requires its
value. Help reads no variable or file.

## Test

`NodeOptionsTest.refusesEmptyValueFromEverySource` and `printsHelpDespiteEmptyVariable`.
