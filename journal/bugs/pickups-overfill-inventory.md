# Overlapping pickups overfilled the inventory

## How it showed

The input and world testers, both models, sent 8 pickups at once with 255 items. All succeeded, for 263 items.

## Cause

The limit was checked when a pickup was sent, and the item added when its result came. An open offer's price was not counted either.

## Fix

From world format 4 on, each unanswered pickup and each own open offer reserves room for one item.

## Test

`ActionResultTest.overlappingPickupsStopAtInventoryLimit` and `openOfferKeepsRoomForItsPrice`, which fail without the fix.

## Cost

A pickup is `INVENTORY_FULL` while another holds the last room, even if that one then fails.
