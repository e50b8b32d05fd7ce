# Logins that had waited for the quota overfilled a hotspot

## How it showed

`AdmissionTest.fullHotspotRefusesWholeGroupsAndAdmitsAgain` failed after the fixes of party admission: a burst filled the cluster to
2,114 of 2,400, and the test allows 88%, or 2,112. Over 14 seeds the range was 2,057 to 2,114. At 9569719 it was 2,040 to 2,128, so the
bound did not hold on every seed there either.

## Cause

A login now waits for its home shard's quota in such a burst. That wait used up the 2.5 s before its fallback, so it went straight to
any node, which admits up to 90%.

## Fix

A login asks the spawn point's owner for at least 600 ms after it has its quota. The 14 seeds then give 2,055 to 2,102.

A first attempt limited the quota to 87% while hotspots are open. One seed still reached 2,116, and a party of `PartyAdmissionTest` was
admitted in part.

Cost, of the quota as a whole: in this burst the slowest login takes 2.7 to 3.8 s, and took 0.7 to 1.3 s at 9569719.

## Test

That test, unchanged.
