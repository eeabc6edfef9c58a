# A write of 40 MB was resent without end

**How it showed.** It never went live, and another deployment's writes got 503.

**Cause.** Its retry was due in over 60 s, which was taken for a clock that had been set back. And it went as one
message, ahead of all others.

**Fix.** The clock is compared with the time of sending. A feed goes in pieces of 1 MiB, each asked for by the switch,
which applies it only once it is whole.

**Test.** `tests/writes/test_pieces.py`, and `tests/p4runtime/test_costly_requests.py`.

**Cost.** `Feed` and `Fed` have new fields.

**Found by.** The independent review of writes in 0.3.0.
