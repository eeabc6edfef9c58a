# Calls to a distant etcd kept timing out

**Seen.** Three healthy machines were 75 ms apart. Edits took 20 to 25 s, and orchestrators logged "cannot campaign" 38 times in a minute.

**Cause.** The deadline grew only once every member had failed, and each answer shrank it again towards 0.4 s. Each time-out ends a connection, and the next call then needs a handshake too.

**Fix.** The deadline stays at four times the smoothed time of recent calls, between 0.4 and 3 s.

**Test.** `tests/store/test_distant_members.py`. In one run on real processes the slowest edit then took 10.6 s, with 9 such lines.

**Cost.** Where calls take over 0.1 s, a dead member is passed over later.

**Found by.** A model that wrote none of the code.
