# A value set's write was answered with an error, and took effect

**Seen.** Found by a check of the controllers' interfaces. It took a pause, or a backup's bid, during the write's rollout.

**Cause.** For a value set the edit is the write. Both were checked again after its acknowledgement.

**Fix.** From then on only the batch's other updates can be rejected. The answer waits until the version is live, and holds up no new
primary meanwhile.

**Test.** `test_a_value_set_whose_version_is_acknowledged_is_not_answered_as_failed` in `tests/p4runtime/test_pipelines_and_arrays.py`.

**Cost.** Such a write is answered only after the resume. A receipt's progress has that version.
