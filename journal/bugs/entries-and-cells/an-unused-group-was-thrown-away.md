# A multicast group was answered OK and thrown away

**Seen.** Found by a check of the clients and connectors. A controller made its group, and then set the program that uses it with
RECONCILE_AND_COMMIT. A read found no group, and the packets left by no port. Clone sessions, and those in an entries file, went the same
way.

**Cause.** Groups and sessions are rows of tables that the loader adds only to a program that asks for them.

**Fix.** Every schema has those tables (`p4/replication/unused.py`). No segment holds an unused one, so its rows only lie in the catalog and
the log. The first version that uses the table fills it from its own file, and gets the kept rows on top.

**Test.** `tests/p4runtime/test_replication.py`, `test_groups_and_sessions_are_kept_for_a_later_program_that_uses_them`. The model of one
switch now writes sessions to every program.

**Cost.** A session that lay unused now counts: a later program whose clones do not fit is refused, where it used to lose them with a
warning.
