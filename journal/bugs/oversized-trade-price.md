# A trade offer ended its receiver's session

## Symptom

The input tester and the world tester, both models, sent an `OfferTrade` with a `requestedItemId` of 2^53 or more. The receiver's TypeScript client ended its session with
`PROTOCOL_ERROR`, and so did its next login while the trade was open.

## Cause

No identifier or sequence of an action was checked, and the price reached the receiver in `TradeOpened` and `Attached`. `Resume.version`, `Resume.regionId` and `ClockRequest.clientTimeMs` were unchecked too.

## Fix

`InputQueue.add` checks every such number, so the gateway answers with 4005 and the Java client throws. The check is not in the actions' constructors, since old log entries must still decode.
A stored trade keeps its value, and `TradeOpened` and `AvatarState` show 2^53 − 1 in its place. Negative identifiers above −2^53 stay allowed: the TypeScript client has always sent them, and they name nothing.

## Test

`ConnectionLimitsTest` tries four values in every `long` of every action, found by reflection. `OversizedOfferTest` applies such an offer in world format 3. Both failed without the fix.

## Cost

A frame that an earlier release had already encoded is not rewritten. A client that first receives it after the upgrade ends that session, and can log in again.
