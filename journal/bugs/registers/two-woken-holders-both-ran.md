# An owner and a standby that woke together both ran

**Seen.** With no leader, both holders were paused for 2 s. Counts were then given out twice in 11 of 17 tries, and the cell ended short. A
check of the fixes for flips found it.

**Cause.** By reading, each heard of the break at the other's last link before it heard of its mending, and took the other for dead. A
holder that had stood still doubted only the breaks whose place says nothing.

**Fix.** It doubts every new break for 1.5 s. No count was repeated in 16 tries.

**Test.** `test_so_it_does_if_both_have_stood_still_and_it_hears_first_of_the_others_silence` in `tests/forwarding/test_standbys.py`.

**Cost.** If the other holder does fail within 1.5 s of such a standstill, packets wait for the rest of that time.
