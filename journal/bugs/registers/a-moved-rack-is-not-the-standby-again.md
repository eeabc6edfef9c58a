# A moved rack was not the standby again

**Found by** a model that wrote none of the code.

**Seen.** 45 s after an idle rack's move, the crash of the holders' machine undid 120 counts.

**Cause.** Routes were laid while the rack counted as leaving, and nothing asked again afterwards. Three separate conditions each watched for one kind of event.

**Fix.** One question replaces them. `standbys.misplaced_racks` names the standbys that are to go, and the racks in reach that would be safer standbys.
A generation stores the answer as it was when it was laid, and is replaced as soon as the answer names another rack. Routes that could do no better are therefore not laid over and over.

**Siblings,** each shown in the simulator:

- An idle rack that had crashed and restarted was still not the standby 5 s after its repair.
- An upgrade of a machine with two idle racks left both holders on the other machine. One of the racks now goes last.
- A machine with every switch did not count as a risk, even if another machine had a rack. Its crash emptied the register.

**Test.** `tests/rollout/test_idle_rack_as_standby.py`.

**Cost.** One stored field, and one more generation after such an event. A machine with every switch now has its standby on the other machine, and so [waits when it is cut off](a-cut-off-machine-waits-for-its-standby.md).
A rack that was passed over for lack of route entries is tried again only with the next routes.
