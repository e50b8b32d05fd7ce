# TypeScript: the client's close raced the gateway's after a logout

## How it showed

`devices.test.ts` failed in one of two full test runs: Chromium had not seen the gateway's clean close when the session ended.

## Cause

Since the fix of [a logout during a reset](logout-during-reset.md), the client ended the session and closed its socket at the frame
with the logout's result.

## Fix

It waits for the gateway's close again, and reports `LOGGED_OUT` for any end after that result. It opens no connection meanwhile, and ends by itself after 3 s.

The first fix relied on a resume if that close was lost. The client tester, a model, showed that the session then never ended while no gateway was reachable, and that the
fix had weakened its test.

## Test

`devices.test.ts`, unchanged, and the two logout cases in `failover.test.ts`.
