# Open: some refusals are needless

**Seen.** On fabrics of five to seven switches, an exhaustive search places some of the versions that are refused (`python -m
tests.simulator.needless`). None of those refusals is called proven.

**Cause.** Seeds 0 to 399 had 24. In 13 the rehearsal finds no detour or no flip, where the exhaustive search may route every deployment
afresh. In 11 the placer found no room. Of the five of those that were looked at, four needed a switch's new segments packed together, and
the placer packed one after another. Seed 211, an edit beside its serving version, has no known cause.

**Fix.** Where the thorough search fails and some copy did not pack, it runs again and packs each switch's new copies together. Also mended:
a spare switch, a false proof that skipped the making of room, a signed field, and mixed models. Where nothing runs yet, making room starts again
up to three times while effort is left, which mends seed 35 of `tests.place.needless`.

**Still open.** Seeds 0 to 126 of the simulator's check still have seven such refusals and eight blocked drains. All seven refusals are the rehearsal's:
a detour or a flip lacks room on one link. Routing the detours in other orders was tried, and mended none. The exhaustive search may reroute
traffic that does not cross the drained switch, lets go of old routes at once, and charges nothing for register writes, so it is not
shown that any of these could be rolled out with no loss. To match it, a rollout would first have to move other deployments' routes.

**Test.** `test_segments_that_fit_one_switch_only_if_they_are_packed_together_are_placed`, and
`test_no_refusal_is_needless_where_moving_the_others_would_make_room`. `test_no_edit_is_refused_that_an_exhaustive_search_can_place` is expected to fail.

**Cost.** A refusal for lack of room may take a second search, about a second more. One by `tasuki place` may use all the effort that making room is allowed.
