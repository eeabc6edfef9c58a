# A P4Info that repeated an action filled the leader

**Seen.** Found by a check of the clients' interfaces. One action of 500 parameters was listed under hundreds of ids, and each of 200 tables named them all.

**Cause.** Actions were missing from [what may be listed only once](a-p4info-multiplied-the-leaders-work.md). And each table had its own copy of an action's parameters.

**Fix.** An action may be listed once, and tables share its parameters.

**Test.** `test_a_p4info_cannot_multiply_the_leaders_work` and `test_tables_that_share_an_action_share_its_parameters` in `tests/p4runtime/test_p4info.py`.

**Cost.** None for a P4Info that p4c wrote.
