# A change of hop reordered a flow at its register

**How it showed.** Packets met a register after later ones of their flow, and `register_losses` did not rise. With one flow and one to three pauses or cuts on its path,
35 of 300 simulated runs had it, a dozen of them with one fault.

**Cause.** Within one generation nothing kept order. A backup took later packets while earlier ones were stuck on a switch, which sent them on when its links returned.
And a hop that returned took later packets while earlier ones were on the longer backup.

Three smaller causes came out of the same runs:
- What a dead link had never taken went to the *end* of its group's buffer, behind packets that had waited for a refusal.
- An owner's `Run` entries whose waits had all run out went in the order of their tags, not of their ranks.
- A node ignored all word of a generation's stuck packets once it had removed that generation, even from a switch that was only now back from a cut.

**Fix.** See [forwarding.md](../../../docs/design/forwarding.md#order-at-a-register). A hop that returns waits for a `flush` of the old way. Packets that a backup may have passed are dropped, and counted.

These lost:
- A backup that waits for the stuck packets. It would wait for a node that may never answer, at each failure.
- To stay on the backup until a leader comes. It may lead only to a standby that cannot run.
- A number in each packet. It would cost every tenant bytes on every link.

**Test.** `tests/forwarding/test_overtaking.py`, and the last two in `tests/forwarding/test_order.py`. The first of them replaces a test that was expected to fail. That one
also wanted the passed packet delivered, ahead of one that had been delivered while its switch was silent, which nothing can do.

**Cost.** Packets with a register ahead that are on a switch when it loses their source are lost as `switch_failure`, even if no later one has passed them. Before, they arrived late.
In those 300 runs that was 1% more lost packets. A hop that returns is used a round trip later, or 1.5 s later if the backup is stuck.
Protocol: `flush`, `flushed` and `overtaken` on links, and `ordered_groups` in routes.

**Found by.** A review of the fixes for order.
