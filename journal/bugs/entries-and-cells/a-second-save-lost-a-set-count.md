# A second saved config lost a count that was set

**Found by** `tests/p4runtime/test_specification.py::test_a_count_that_was_set_after_the_first_of_two_saves_stays`, before any release had it.

**Cause.** Since an edit starts from the version that serves, a reconcile passes over every held version, also a saved config that an undo had ended. The first mend left out each version that had been
passed over before, and a second save passes over the first.

**Fix.** Counts are carried over from the held versions after the last one that went back to the serving counters, which an undo or a reconcile does and a save does not.
