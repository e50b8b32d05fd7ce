# A first tier could outgrow the cursor

Found by the leads tester, a model. After a teleport between two areas of 1,400 objects and a failover to a slow gateway, the first tier had 2,802 entries. The next resume ended
the session with `PROTOCOL_ERROR`, since a cursor has at most 2,600.

## Cause and fix

Entries that wait for their versions stay in the list, and the selection added 2,000 objects without counting them. Now no object enters a list of 2,400, and no avatar one of 2,600.
The selection is repeated every 150 ms until there is room.

## Test and cost

`ViewFaultsTest.firstTierFitsCursorWhileEntriesOfFormerAreaAwaitTheirVersions`. Some objects of the new area enter only once the old entries have left.
