# Two signals at once skipped the planned stop, and `tasuki up` exited with 0

**Seen.** One Ctrl-C to `timeout 300 tasuki up` lost every register in 5 of 6 stops, and three of those said nothing. A check of the
operator's tools found it.

**Cause.** The wrapper passes on the signal that the terminal has sent already, and any second signal ended all at once. If both came in one
turn of the loop, the stop had not yet noted that it was unfinished.

**Fix.** Signals within 0.5 s of the first count as that one. The handler itself notes that a stop is unfinished.

**Test.** `test_two_signals_at_once_make_one_planned_stop` in `tests/cluster/test_up.py`.

**Cost.** A very quick second Ctrl-C must be repeated.
