# A standby that took over just as new routes were laid lost its writes

**Seen.** An existing test showed it, once a change of the backups had altered its order of events. Packets waited at a standby that was
behind. Its owner woke, the standby caught up and took over, and a moment later the leader flipped to routes with the same owner. That undid
132 writes. The loss was reported.

**Cause.** Routes that keep their owner had no hand-over, unless the standby had already reported that it had taken over.

**Fix.** If any node has lost its link to the owner, or a holder has packets that it may not run, the standby hands its cells over too. The
higher stamp wins.

**Test.** `test_a_standby_does_not_replace_an_owner_that_went_on_alone_unaware_of_a_commit[0]` and the next in
`tests/rollout/test_keepers.py`.

**Cost.** Such a flip moves the register both ways, and waits for that.
