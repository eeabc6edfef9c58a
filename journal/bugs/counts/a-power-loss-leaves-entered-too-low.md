# After a loss of power, fewer packets had entered than had come out

**Seen.** After two losses of power, `delivered` and the drops were 355 above `entered`, and `switch_failure` could explain 201 of those.

**Cause.** What a rack has let in since its last stored report dies with it, while another rack's count of the same packets has been stored.

**Fix.** A closed generation out of which more has come than went in shows that. If one of its racks never gave its final counts, the surplus is added to `entered`.
If a switch that makes copies has restarted, it is added to `replicated` instead, since nobody can tell the two apart.

**Test.** `test_no_more_come_out_than_have_entered_after_a_rack_dies_with_its_switches` in `tests/rollout/test_returning.py`.

**Cost.** None. Both counts can still be below the truth, by packets of which no stored report knew.

**Found by.** The promise check.
