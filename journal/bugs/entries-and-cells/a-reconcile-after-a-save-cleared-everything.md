# `RECONCILE_AND_COMMIT` after an abandoned save cleared everything

**Seen.** Found by a model that wrote none of the code. It was answered OK, and rows, cells and counts were gone. `apply` after a save lost the written rows too.

**Cause.** The edit kept the state of the latest version, which was the saved and empty one.

**Fix.** An edit replaces a saved config, and merges from the version that serves. What the save had set aside is dropped, so no later undo revives it.

**Test.** `test_a_saved_config_that_is_replaced_leaves_no_trace_in_the_rows` in `tests/p4runtime/test_inheritance.py`.

**Cost.** None.
