# Some refusals are needless (open)

**How it showed.** On fabrics of five to seven switches, an exhaustive search places about one in 25 of the versions that are refused
(`python -m tests.simulator.needless`). None of those refusals is called proven.

**Cause.** Seeds 0 to 399 have 24. In 13 the rehearsal finds no detour or no flip, where the exhaustive search may route every deployment afresh.
In 11 the placer finds no room. Seed 399 was looked at: its only placement puts three segments into one switch, in 39 of 40 blocks. The
exhaustive search packs them together, and the placer packs one after another. Packing a switch's new segments jointly has not been tried.

**Fix.** Those with a known cause are mended: a spare switch, a false proof that skipped the making of room, a signed field, and mixed models.

**Test.** `test_no_refusal_is_needless_where_moving_the_others_would_make_room`, which is expected to fail.

**Cost.** None.

**Found by.** A developer, from the reviews' leads or while mending their finds.
