# A fault that was not injected had two exit statuses

## How it showed

A review of the promises, by a model, found that the documents gave both 1 and 3.

## Cause

`run` failed on any error of its injector, while the checker voided a run that lacked a fault.

## Fix

Both are void, since the product broke no promise. A server that does not drain, start or catch up in time still fails the run.

## Test

`InjectionTest.voidsRunWhoseInjectorFailed`.
