# A change of the fabric went on although an added switch never ran

**Seen.** Two machines on one host gave their added switches the same ports. One crashed at every start, and the change retired the old
switches all the same. A check of the operator's tools found it.

**Cause.** Every machine counted up from the same port. And a machine said that it had started its nodes once anything listened there, or
after 30 s.

**Fix.** Machines of one host take turns at the ports. A machine says so only once its new nodes listen, and have then lasted 0.5 s. Until
then the change stays `starting`.

**Test.** `tests/cluster/test_added_nodes.py`.

**Cost.** A change that adds nodes takes 0.5 s longer.
