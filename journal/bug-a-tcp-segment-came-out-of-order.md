# Open: a TCP segment came out of order during a change

**Seen.** Found by CI, in one run of three on 32 busy cores. During an edit or a drain, one segment of 6,180 went to the receiver's queue for those out of order,
and two were resent. Version 0.3.0 also reordered once under load.

**Cause.** Untraced. Either a packet was overtaken, or one was lost outside the fabric.

**Fix.** None tried.

**Test.** `tests/live/test_real_hosts.py` makes all its other checks, and then counts as expected to fail if this has happened. Make that an assertion again with the fix.
