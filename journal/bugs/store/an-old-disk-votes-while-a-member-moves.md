# An old disk votes while a store member moves

> **Open.**

**Seen.** store-0 was to move, and store-2 was cut off. The old store-0 and store-1 acknowledged a deployment. The first then lost power, the second
returned with an old disk, and the cut healed. The deployment was gone for good.

**Cause.** A member in doubt asks the witnesses of its own layout. The new machine, which has no seat yet, answers for store-0 with an empty log, so rule 3
of `cluster/etcd/admission.py` admits the old disk.

**Options, none of them built.** A member without a seat could refuse to answer. But then a loss of power on all machines in mid-move would leave the store
down for good, since the old machine stops its witness along with its member. So the old machine must go on bearing witness until the seat has moved, and
must run its member again if its log is the longest. A dead machine's member needs the operator's word instead.

**Test.** `tests/cluster/test_open_store_faults.py`, expected to fail.

**Found by.** A model that wrote none of the code.
