# A pause at a drain's flip reordered a flow at its registers

**How it showed.** A program had two segments with registers. The first's owner was drained, and the switch that was to own both was paused for 2.5 s at that flip. In about one try in five,
some packets met a register after hundreds of later ones, and nothing reported it.

**Cause.** The standbys could not stand in, and buffered their packets unrun. Traces of the waking, and reading them, gave four gaps:
- An owner judged only once whether to wait for older stuck packets. One that still lacked its cells then did not wait, nor later when it had them.
- A neighbour told a returning owner of the commit first, and only then of the stuck packets. It could begin in between.
- A `Flush` was answered by a standby that had not run its packets. So the owner that had returned got the later ones.
- An owner that was deposed passed new packets to its standby ahead of those that it had buffered.

**Fix.** The owner judges once it has its cells, and hears of stuck packets first. A `Flush` stops at such a standby. A deposed owner passes on its buffered packets first.
The case then kept its order in 84 of 84 tries.

**Test.** `test_an_owner_that_lacked_its_cells_at_first_still_waits_for_stuck_packets` and the next, in `tests/forwarding/test_order.py`, and the two `…could_not_run` in `tests/forwarding/test_overtaking.py`.

**Cost.** An owner that returns to a standby with unrun packets gets its flows up to 1.5 s later. The standby may stand in meanwhile.

**Found by.** A check of the core promises.
