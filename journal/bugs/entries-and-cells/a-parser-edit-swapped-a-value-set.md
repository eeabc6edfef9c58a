# An unrelated edit of the parser swapped a value set's fields

**Seen.** Found by a model that wrote none of the code. A select was added to an earlier state, and the member (5, 7) became (7, 5).

**Cause.** Without a P4Info, fields went by the names of the select's keys. For a slice, a cast or a lookahead that is one of p4c's temporaries, which the edit renumbered.

**Fix.** A temporary is known by the expression that its state copies to it. One that is set elsewhere has no name, and keeps its place.

**Test.** `tests/control/test_followed_value_sets.py`.

**Cost.** None.
