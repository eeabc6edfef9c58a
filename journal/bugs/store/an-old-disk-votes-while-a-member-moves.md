# An old disk votes while a store member moves

**Seen.** store-0 was to move, and store-2 was cut off. The old store-0 and store-1 acknowledged a deployment. The first then lost power, the second
returned with an old disk, and the cut healed. The deployment was gone for good.

**Cause.** A member in doubt asks the witnesses of its own layout. The new machine, which has no seat yet, answers for store-0 with an empty log, so rule 3
of `cluster/etcd/admission.py` admits the old disk.

With an empty disk, etcd ended with "error validating peerURLs", since it was given the layout's members and not its own. And after a move, a machine with
the earlier cluster file took the word of the machine that the member had left.

**Fix.** [Rosters say who speaks for a member](../../decisions/who-speaks-for-a-moving-member.md), which also has the cost. An empty member is given the members that etcd has.

**Test.** `tests/cluster/test_moving_members.py`.

**Found by.** A model that wrote none of the code.
