# A counter was read as 0, and a confirmed reset was undone, while a switch was paused

**Seen.** A counter read 200. With its switch paused, a P4Runtime `Read` gave 0 with status OK. A write of 0 was confirmed, and after the
pause the cell read 200.

**Cause.** Both ignored the copies that could not be asked, so the correction was worked out from a partial sum.

**Fix.** Switches report which copies are counting. A read or a write waits 3 s for each that is not known to be dead, and is then
`UNAVAILABLE`. An `INSERT` must not wait for that, so its cell is *overruled* on the silent copy, and put right when that answers
(`rollout/counters.py`).

**Test.** `test_a_counter_is_neither_read_nor_set_without_a_silent_copy` in `tests/p4runtime/test_counters.py`, and
`tests/rollout/test_counters.py`.

**Cost.** Counters are unavailable over P4Runtime while a copy is silent. Putting an overruled cell right may cancel the new entry's first
counts on that switch, which is reported.

**Found by.** The independent review of forwarding in 0.3.0.
