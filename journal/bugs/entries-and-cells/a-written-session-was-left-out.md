# A written clone session was thrown away

**How it showed.** An edit with `keep_entries` was accepted by leaving its clones out, and said that it discarded no
write. The written session was gone.

**Cause.** Only a version's base was searched for sessions, and never the log.

**Fix.** `Kept.clones` names the tables of sessions that a split may not leave out. A build that leaves some out is
checked again against the sessions written while it was compiled, and a first session is refused from then until the
edit ends. A version that is only split again keeps the clones that it has, sessions or not.

**Test.** `tests/control/test_submitting.py`,
`test_an_edit_is_refused_rather_than_leave_out_the_clones_of_a_written_session` and
`test_a_version_that_is_split_again_keeps_its_clones`.

**Cost.** A drain that could only have gone ahead without a program's clones is blocked.

**Found by.** The independent review of writes in 0.3.0.
