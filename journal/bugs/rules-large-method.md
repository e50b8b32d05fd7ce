# A rules jar that bundles Commons Math was refused

## How it showed

The tester of the rules' fixes, a model, bundled Apache Commons Math 3.6.1, which ran before the budget. Nodes exited with `Code length
66433`.

## Cause

The charges for each array of a literal table took its initializer past the JVM's limit of 64 KiB.

## Fix

In such a class, methods of over 8 KiB get only the charges for their entry, loops and handlers. Leaving the class out was rejected by
reasoning: a library can load it on first use, and the actions would then be rejected silently.

## Test

`RulesBudgetTest.loadsMethodWithNoRoomForAllCharges`.
