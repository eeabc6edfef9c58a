# Some refusals are needless (open)

**How it showed.** On fabrics of five to seven switches, an exhaustive search places about one in 25 of the versions that are refused
(`python -m tests.simulator.needless`). None of those refusals is called proven.

**Cause.** The searches are bounded, and the rehearsal is greedy. The single cases have not been traced.

**Fix.** Those with a known cause are mended: a spare switch, a false proof that skipped the making of room, a signed field, and mixed models.

**Test.** `test_no_refusal_is_needless_where_moving_the_others_would_make_room`, which is expected to fail.

**Cost.** None.
