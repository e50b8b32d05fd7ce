# An earlier session's results displaced those of a new session

## How it showed

The history and web testers, both models, left 8 offers open, logged in again, sent 60 or 64 actions and stayed away until a reset.
The oldest actions never got a status.

## Cause

An avatar kept 64 results, which is the limit of one session's unresolved actions. The results of the earlier session's offers shared them.

## Fix

From world format 4 on, an avatar stores its pending actions, and marks them when their session ends. Their results count toward a second limit of 64.

## Test

`ActionResultTest.resultsOfEarlierSessionDisplaceNoneOfCurrentSession`, which fails without the fix.

## Cost

`recentResults` can have up to 128 items. Its encoding and the client libraries are unchanged.
