# A refusal waited for a search for room that could not exist

**Found by** a model that wrote none of the code.

**How it showed.** A program of one table that could not fit 12 switches, although its totals would, was refused after 44 s. On shared cores it got 503 after 120 s.

**Cause.** A failed search for room has up to three residents split again, and is repeated with their new splits. A table cannot be split smaller without adding bytes, so each came back as it was, and still counted as new. That made four searches. Each went on to its full depth, although no arrangement could have held all the copies.

**Fix.** A split that needs the same room is no new choice. And before a search, `place/making_room/bound.py` counts how many pieces of each size the switches hold and the copies need. If those cannot fit, the search only names the residents that are in the way.
In a real cluster of 12 switches, such a refusal took 1.2 s, where it had taken 7.8 s, in one run of each. The fabric of the 44 s was not kept.

**Test.** `tests/place/test_room_bound.py`, which also holds the count against an exhaustive search, and `test_another_tenants_split_that_needs_the_same_room_is_not_searched_with`.

**Cost.** The repeated searches had other seeds, so they may now and then have found room by luck. Where counting proves nothing, one search still takes up to 10 s, and it is repeated for each round of splits that are really new.
