# A region with about 495,000 ground objects halted all its replicas

## How it showed

The history tester, a model, let 64,000 visitors drop their starter items in one region. At the next login the leader halted with
`messageBytes=17420600 must be in 0..16777216`. So did each successor, and again after a restart.

## Cause

A keyframe was one message of about 34 bytes an object, and `LinkRouter.send` threw on the world thread above 16 MiB.

## Fix

The gateway requests a keyframe in parts, and holds the frames that arrive meanwhile. Sending all parts at once would not do,
since a connection drops what exceeds its queue of 32 MiB. No object is removed.

The first attempt encoded the whole keyframe at once, and only sent it in parts. No node halted, but with 512,000 objects on three shared CPUs
one of two logins did not finish in 18 s, and in the other run the gateway had counted 11 changes of leader before it had the keyframe. Each
new leader starts the encoding again. Objects are now encoded 8,192 at a time, when their part is requested.

The other messages between servers were read for the same mistake:

| Message | Finding |
| --- | --- |
| A snapshot's slot layout | One chunk of up to 4 bytes an entity. It is now divided at 1 MiB |
| Reservation requests | One item for each displaced object. See [object-transfer-elections.md](object-transfer-elections.md) |
| Other snapshot chunks, channel batches, home slices, fetched frames | Already divided |
| A frame | Bounded by its log entry, plus 12 bytes for 64 slots |
| Advertisements | At most 24 boxes beside the leaves and the performers |

A link now drops a message over the limit, and counts it in `linkOversizedMessages`.

## Test

`LargeRegionTest` (the three cases with a keyframe of 18 MB), `RegionStreamTest.layoutOfLargeRegionSurvivesSnapshotInBoundedChunks` and
`LinkRouterTest.dropsAndCountsOversizedMessage`. Each fails without the fix. A fourth case of `LargeRegionTest` covers objects that leave between two parts.

On real processes (five nodes and a gateway on three CPUs, `failure-timeout-ms=500`), a player then logged in among 512,000 objects within about 2 s. Over the
next 20 s the leader stayed, and the longest acknowledgement gap was 104 ms.

## Cost

A further round trip for each part of a keyframe. A gateway still applies a keyframe in one step. `Subscribe` and `Subscribed` changed in peer protocol 7.
