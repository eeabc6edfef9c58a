# Through `tasuki connect`, a large batch with one error got no answer

**How it showed.** A batch of 2,000 took effect, was repeated for 32 s, and ended as `UNAVAILABLE`.

**Cause.** The relay took 64 KiB of headers, and dropped its connection at more.

**Fix.** On its connections to the leader, and only there, it takes 16 MiB, in larger frames.

**Test.** `tests/p4runtime/test_costly_requests.py`.

**Cost.** None that was measured.

**Found by.** The independent review of what tenants use in 0.3.0.
