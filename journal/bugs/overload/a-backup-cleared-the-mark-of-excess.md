# A backup cleared the mark of excess

**How it showed.** A flood cost its neighbour nothing until their leaf stopped. Then the neighbour lost packets as `link_overload`.

**Cause.** Packets that Python rerouted or buffered were written out again without their mark.

**Fix.** They stay records, and `readdress` keeps the mark.

**Test.** `test_excess_keeps_its_mark_on_a_backup` in `tests/forwarding/test_outbox.py`.

**Cost.** Buffered excess that is let go in a burst can now be dropped as `over_demand`.

**Found by.** The independent review of the packet engine in 0.3.0.
