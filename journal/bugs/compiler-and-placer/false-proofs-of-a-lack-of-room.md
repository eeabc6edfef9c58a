# Refusals were called proven although a placement existed

**Seen.** A table of 1.70 million rows beside a counter was refused as proven, and one of 1.75 million was accepted. A change that swapped two switches' models got a proof of too few switches. A table that only a taken model could hold was refused, although idle switches would hold its shards.

**Cause.** The proofs about one table or one array's tables were older than shards, which void them. The proof about copies was made on the lesser models that stand in during a change. And a table was cut only if it alone exceeded every model, however full those switches were.

**Fix.** Only what no sharding changes is proven: a kind of memory that no switch has, and the sum of all memory. A fabric says when its models are interim, and neither splitter nor placer then proves a lack of room. A refused split is tried again with the largest tables of an oversized group as shards. A split that needed a larger model and found no place is tried again without the larger models.

**Test.** `test_tables_that_fit_a_switch_but_not_beside_their_counter_are_split_all_the_same` in `tests/shards/test_splitting.py`, `test_a_table_whose_large_switches_are_taken_is_next_cut_for_the_usual_ones` in `tests/place/test_making_room.py`, and `test_nothing_is_proven_on_the_models_that_stand_in_while_two_switches_swap_theirs` in `tests/place/test_proofs.py`.

**Cost.** Such refusals take more splits. A swap of models is still refused in one step, though not as proven.

**Found by.** A model that wrote none of the code.

**A regression.** The first fix sharded such a table before other deployments were asked to make room for it, so it got needless bytes. `tests/live/test_making_room.py` showed that. They are now asked first.
