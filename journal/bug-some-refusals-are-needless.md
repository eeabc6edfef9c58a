# Some refusals are needless (open)

**Seen.** On fabrics of five to seven switches, an exhaustive search places some of the versions that are refused (`python -m
tests.simulator.needless`). None of those refusals is called proven.

**Cause.** Seeds 0 to 399 had 24. In 13 the rehearsal finds no detour or no flip, where the exhaustive search may route every deployment
afresh. In 11 the placer found no room. Of the five of those that were looked at, four needed a switch's new segments packed together, and
the placer packed one after another. Seed 211, an edit beside its serving version, has no known cause.

**Fix.** Where the thorough search fails and some copy did not pack, it runs again and packs each switch's new copies together. Also mended:
a spare switch, a false proof that skipped the making of room, a signed field, and mixed models. The rehearsal's cases are open, and so are
those that need others moved.

**Test.** `test_segments_that_fit_one_switch_only_if_they_are_packed_together_are_placed`, and
`test_no_refusal_is_needless_where_moving_the_others_would_make_room`, which is expected to fail.

**Cost.** A refusal for lack of room may take a second search, about a second more.
