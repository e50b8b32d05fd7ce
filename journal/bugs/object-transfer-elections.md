# Moving many ground objects set off repeated elections

## How it showed

The partition tester, a model, merged a leaf with 80,000 ground objects. Acknowledgements paused for up to 1,766 ms, and leadership changed
over 30 times. With 160,000 objects the elections had not ended after 60 s.

## Cause

Every displaced object was planned in every tick and asked for its own reservation every 90 ms, while the target granted 200 a tick.
Avatars waited behind them. Each tick also read every object's row four times, each state hash encoded every object and every
forwarding hint of an object, and each advertisement allocated a rectangle for every displaced object.

## Fix

- `ObjectMover` scans 4,096 rows a tick into one bounded queue for each target. One reservation covers a queue.
- Timers, the planner and the load meters visit avatars only, and the end of a tick only the changed rows.
- The hash of an unchanged object is cached. From world format 4 on, the objects' hints enter the state hash as a running sum.
- Coverage boxes are computed in one pass.

## Test

Two cases of `ObjectMoverTest` fail without the fix: the requests of a tick, and the avatar behind 20,000 objects. `EntityTableTest` compares the
cached hash with that of a restored table, and `FormatVersionTest` shows that the hashes of formats 2 and 3 are unchanged.

Five nodes on three shared CPUs, with default options, then moved 142,400 objects in about 35 s during a drain. The longest acknowledgement gap was 311 ms.
Before that drain, while the 160,000 objects were created and 60 players logged in, leadership had still changed, with one gap of 1,945 ms. Its cause was not
isolated. A checkpoint still encodes all objects of a region in one step on the world thread
(`ObjectMoverTest.snapshotEncodesBoundedPartOfManyObjectsInOneStep`, an expected failure). Encoding them later needs copy-on-write rows, but every tick changes the rows in place; that was not built.

## Cost

8 bytes for each row. A displaced object waits for the scan, which takes one tick for each 4,096 entities of its region.
