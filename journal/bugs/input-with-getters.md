# TypeScript: an input whose position has getters could not be resent

## How it showed

The web tester, a model, teleported to a vector of a 3D library. At the next resume the session ended with `PROTOCOL_ERROR`.

## Cause

The client validated the original but kept a `structuredClone` of it, which drops the prototype's getters.

## Fix

It keeps the decoded form of the bytes that it validated.

## Test

"an input whose position has getters is resent as it was sent" in `session.test.ts`, and the tester's script.
