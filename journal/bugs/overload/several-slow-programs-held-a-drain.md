# Several slow programs held a drain for minutes

**How it showed.** A review of [the fix for slow programs](a-slow-program-starved-its-switch.md) gave one tenant five of them on one switch, each sending
within its demand. The neighbour lost nothing, but a drain of that switch had not ended after 90 s.

**Cause.** Deferred packets were given up after their own deployment had run for 30 s. Five that share a core take 150 s for that, and a tenant chooses the number.

**Fix.** The 30 s are those of all the switch's segments together.

**Test.** `test_several_slow_deployments_hold_a_drain_up_no_longer_than_one` in `tests/forwarding/test_deferring.py`.

**Cost.** Packets that have been deferred that long are dropped as `hold_overflow`, where they used to arrive minutes late.
