# A starved follower took its own stall for the leader's silence

**Seen.** A follower that got a few milliseconds of a core every half second dialled every controller each time, and logged "Fatal error on SSL protocol". At 5,000 switches that was 13,000 errors in seven minutes.

**Cause.** The probe of the leader began on a plain timer of 0.2 s, which is always due after a stall. The roll call's 0.4 s were as plain, so it cut handshakes short and listed living controllers as absent.

**Fix.** A timer that runs late begins again. The roll call counts only the time in which its process was listening, as calls to etcd already did.

**Test.** `tests/store/test_suspicion.py`.

**Cost.** A follower that stalls just as the leader dies probes it up to 0.2 s later.

**Found by.** A model that wrote none of the code.
