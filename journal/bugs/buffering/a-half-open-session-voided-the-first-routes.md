# A half-open session voided the first routes after a cut

**Found by** reading the leader's log of [cuts on eleven machines](../../runs/a-machine-that-is-away.md).

**How it showed.** In three of five runs, some of the first routes after the healing were void at once, and their link was held down.

**Cause.** This is inferred from those logs and from local ones. One end of a link gave its session up during the cut. The other had nothing to send, and kept it. The first packet of the new routes met a reset, which counted as a new failure.

**Fix.** Sessions between machines have TCP keepalives, so an idle one ends after 10 s without an answer. A paused process's kernel still answers. The two later runs of a 20 s cut showed no such hold-down.

**Test.** `tests/emulator/node/test_idle_sessions.py`.

**Cost.** A probe every 2 s on each idle session between machines.
