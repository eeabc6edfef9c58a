# Open: after a loss of power, fewer packets have entered than have come out

**Seen.** Found by the promise check. After two losses of power, `delivered` and the drops were 355 above `entered`, and `switch_failure`
could explain 201 of those.

**Cause.** By reading, what a rack has let in since its last stored report dies with it, while another rack's count of the same packets has
been stored.

**Fix.** None tried.

**Test.** `test_no_more_come_out_than_have_entered_after_a_rack_dies_with_its_switches` in `tests/rollout/test_returning.py` is expected to
fail.

**Cost.** None.
