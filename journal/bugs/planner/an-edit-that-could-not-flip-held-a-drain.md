# An edit that waited for a dead rack held a harmless drain

**How it showed.** A tenant added a port at a dead rack. The drain of one of its hosts was `draining`, with no reason,
after 45 s.

**Cause.** The drain waited for the flip to take the serving release off the switch, and that rollout was never called
stuck.

**Fix.** Once the flip has been obstructed for a second, or has not come in 30 s, the release that serves moves by
itself. If it cannot, the deployment is stuck and the drain is decided without it.

**Test.** `tests/rollout/test_drains_end.py`.

**Cost.** None that was measured.

**Found by.** The independent review of rollouts in 0.3.0.
