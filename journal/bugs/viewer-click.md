# A double click on Decline in the viewer gave an item away

## How it showed

The web tester, a model, clicked a gift's Decline twice. The next offer's Accept had moved under the pointer, and the second click paid
its price.

## Cause

The rows were rebuilt five times a second, and a button worked at once. Another player can time such a move. The selection also moved
to the next item, so a second click on Drop dropped that one.

## Fix

`ClickGuard` disables Drop, Trade, Accept, Swap and Join group for a second after it appears, moves or changes its text. No item is
selected until the player selects one.

Cost: a player who keeps sending and cancelling offers can keep the rows below them disabled.

## Test

Two cases in `viewer-controls.test.ts`, in Chromium, and the tester's script.
