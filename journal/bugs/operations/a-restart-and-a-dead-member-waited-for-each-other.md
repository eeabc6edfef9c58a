# The restarts of store members waited for a member that waited for them

**Seen.** A control machine died during a rotation, and could not be removed until the rotation had ended, which it never did. One that died while a machine was being added left the store with two members for good.

**Cause.** A member restarts only while both others answer. But a dead one is replaced only after a rotation, and one on a new machine is trusted only after a restart.

**Fix.** A restart does not wait for one member whose machine is declared off, or is unknown to the running process.

**Test.** `tests/cluster/test_replacing_machines.py`.

**Cost.** The store has no quorum for the length of each of two restarts. Packets flow meanwhile.

**Found by.** A model that wrote none of the code.
