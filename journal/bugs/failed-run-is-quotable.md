# A failed run was `quotable`

## How it showed

The rules tester, a model, killed a node in the warm-up. The report had `verdict=fail`, `quotable=true` and no finding.

## Cause

`RunReport` overwrote the verdict after the checker had derived the other fields.

## Fix

The history records a server's failure, and only the checker decides the verdict. So `check` on a run's histories now agrees with `run`.

## Test

`InjectionTest.failsRunWhoseServerExitedAndDoesNotQuoteIt` and `RunReportTest`.
