# Placers took every core of a small machine, mostly in vain

**Seen.** It was traced in runs of `planted-wan` on three cores, with every tenant editing and every kind of fault. Edits had no
answer in 150 s, and the gate turned back most placements.

**Cause.** Up to six placements were made side by side, on the same free room, by as many placers as there were cores. Those go ahead of the
nodes, which then hardly ran. And a placement that waited for a placer was out of date before it began.

**Fix.** Two cores are kept from the placers, and no more placements are begun than there are placers. With one, none is favoured: those who
stood back for it had all been placed on the same room. To keep three placers and lower their
priority lost: each placement took longer, three in four were turned back, and eleven edits had no answer.

**Test.** `test_on_three_cores_one_placer…` in `tests/control/test_workers.py`, and `test_a_single_placer…` in `tests/rollout/test_slow_workers.py`.

**Cost.** On three cores or fewer, one tenant's placement waits for another's, and for moves. With twelve or more nothing changes.
