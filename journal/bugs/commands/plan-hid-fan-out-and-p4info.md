# `plan` said "no change" of another `fan_out` or P4Info

**Seen.** Found by a check of the clients and connectors, from reading the code. Neither was listed.

**Cause.** Neither was compared.

**Fix.** Both are.

**Test.** `tests/api/test_changes.py`, `test_another_fan_out_or_p4info_is_a_change`.

**Cost.** None.
