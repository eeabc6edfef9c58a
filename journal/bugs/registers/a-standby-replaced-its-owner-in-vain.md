# A standby replaced a silent owner though no packet could reach it

**Seen.** In the simulator, an owner was cut off along with the switches of its deployment's racks. The leader made the standby the owner, which had
missed some writes. No flow gained by that, and the count went back when all returned. A review of the fix for
[pauses](pause-erases-registers.md) found it.

**Cause.** Any standby with a confirmed copy could take the place of a silent owner.

**Fix.** Routes on which no packet would run the register give it no owner, so its holders stay its keepers (`custody.taken_over_in_vain`). A review of that fix found that the standby still won if the leader
heard of the other switches an instant before the owner. So it now waits 1 s from the return of any node that fell silent with the owner.

**Test.** `test_a_standby_that_no_packet_can_reach_does_not_replace_an_owner_that_is_cut_off`, in `tests/rollout/test_keepers.py`.

**Cost.** Such routes are computed twice. If the owner stays away, the flows wait 1 s longer.
