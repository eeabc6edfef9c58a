# An edit that reordered a value set's fields swapped the written members' values

**Seen.** Found by a model that wrote none of the code. The member {key: 5, kind: 7} became {key: 7, kind: 5}, with no warning.

**Cause.** Members are stored by position, and were copied by the set's name alone.

**Fix.** They follow by their fields' names, or by the select's keys.

**Test.** `test_a_value_sets_written_members_follow_its_reordered_fields` in `tests/p4runtime/test_inheritance.py`.

**Cost.** None.
