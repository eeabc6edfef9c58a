# A write that edits the program failed beside another edit

**Seen.** Found by a model that wrote none of the code. Nine of ten writes to a value set got `FAILED_PRECONDITION`, "lab is at version 2, not 1", with nothing paused. `SetForwardingPipelineConfig` failed in the same way.

**Cause.** Both read the latest document before they had the edit's turn.

**Fix.** They take the turn first, and `Leader.in_edit_turn` lets its holder in again. A value set's members are confirmed against the latest version in that turn. Trying again after a conflict was the other way, and could lose to a stream of edits for ever.

**Test.** `test_a_write_to_a_value_set_and_a_new_pipeline_take_their_turns…` in `tests/p4runtime/test_value_sets.py`.

**Cost.** Other edits also wait while the document is amended.
