# Parties whose members logged in apart overfilled every node

**Found by** the world tester, a model. 60 parties of 5 sent one member each, and the rest 5 s later. Five nodes of capacity 50 ended with 58 to 63 avatars each.
With a delay of 62 s, 14 parties were admitted in part.

**Cause.** A group's reservation lasted 3 s, and the cluster's load counted only online avatars, so the same room was promised again.

**Fix.** Each home shard counts the absent members of the groups that have an online member or a recent admission, and advertises the sum. It admits a login only
if the avatars, the absent members and its admissions of the last second fit the nodes and the gateways. An admission ends with the group's last online member.

**Failed attempt.** At first the regions applied the limit of 90%, from the advertised counts. On real processes, the run with 62 s ended with 224 avatars and one party
without its first member. The likely cause is that a region counted one avatar both as absent and as online. The home shard, whose own count is exact, now applies that limit.

**Test.** `PartyAdmissionTest`: members that arrive seconds, a minute and three minutes apart, with and without two failed nodes, and the gateways' limit.

**Cost.** A group with one member online takes the capacity of all its members, so a cluster can refuse logins with few avatars online. A burst that would pass the limit waits for up to a second at a time.
Nodes advertise changes below 3% of their capacity late, which bounds the accuracy.
