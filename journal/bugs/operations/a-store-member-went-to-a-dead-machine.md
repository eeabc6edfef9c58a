# A removal gave a store member to a dead machine

**Seen.** A sound machine was removed while another was off. Its member went to the dead one with no warning, and one reboot then left no leader.

**Cause.** The heir was chosen from the cluster file alone.

**Fix.** Machines that do not answer come last, and a change that moves any process to one is refused.

**Test.** `tests/cluster/test_replacing_machines.py`.

**Cost.** None.

**Found by.** A model that wrote none of the code.
