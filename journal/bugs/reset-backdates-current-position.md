# The checker took a real power cut for one that was not injected

## How it showed

A campaign run by a model: seed 920240 was void, since "node 2 acknowledged the inputs of avatar 73 for 2 s more" after its power cut.

## Cause

A bot marks its position samples as current when it next sends or is acknowledged. A reset refreshed the bot's state first, so all samples since it had stopped
sending counted as current, at the position of the reset. The first guess, a wrong owner in the bot's routes, did not hold.

## Fix

`BotRecorder` takes the due samples before it applies a reset.

## Test

`InjectionTest.resetDoesNotShowThatSilentClientWasServedByStoppedNode`.
