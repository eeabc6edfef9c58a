# A held version was shown as if it served

**Seen.** Found by a check of the clients and connectors. During a pause, gNMI listed the held version's ports as up, and `tasuki entries
add` said that this version was live.

**Cause.** Both went by the latest version.

**Fix.** gNMI goes by the version that serves, and the command says that the write is live.

**Test.** `test_the_ports_that_are_up…` in `tests/p4runtime/test_side_by_side.py`.

**Cost.** None.
