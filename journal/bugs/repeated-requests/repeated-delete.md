# A repeated deletion removed the next deployment of that name

**Seen.** The answer to `tasuki delete` was lost, someone else took the name, and the command's repeat deleted that
deployment and exited with 0. A repeated undrain, resume, start or token rotation likewise undid what another had done in
between.

**Cause.** Only new versions and writes carried an idempotency key.

**Fix.** The client gives each request but a GET a key. The leader stores it in the commit that makes the change
(`rollout/repeats.py`), and a repeat that finds it changes nothing. A repeated rotation gives a fresh token only if nobody
has rotated since. A packet (`trace --send`) is not sent again once its outcome is unknown.

**Test.** `tests/api/test_client.py`, `test_a_repeated_…`.

**Cost.** A table of the latest 4,096 keys, of about 200 bytes each.

**Found by.** The independent review of what tenants use in 0.3.0.
