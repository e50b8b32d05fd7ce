# A straggler's teleport was refused if its session resumed

**Found by** the world, history and gateway testers, all models. In a full cluster, a teleport to within 2 m of a member got `REFUSED` if it was sent during a reconnect.

**Cause.** Only the gateway marked a teleport as a straggler's, from its view, and a resuming session relays its inputs before it has a view.

**Fix.** When the destination refuses a member's teleport, the region asks the other members through the channels whether they stand within 100 m of the destination.
It lands the teleport if one does. The gateway's mark remains as a shortcut.

**Rejected by reasoning.** The destination's region cannot decide alone, since another region can own the member.

**Test.** `FriendGroupTest.refusedTeleportLandsIfMemberInAnyRegionStandsAtDestination`, and `PartyAdmissionTest` with a resuming session.

**Cost.** A refusal takes one query and one reply for each member that does not travel.
