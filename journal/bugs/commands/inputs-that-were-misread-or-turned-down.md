# Inputs that were misread, or turned down though sound

**Found by** a model that wrote none of the code, working as a new user with other people's files.

| seen | cause | fix | test in `tests/` |
|---|---|---|---|
| `flow=1024..` matched one value, and `/40` became `/32`. | The parser filled in an end, and clamped a length. | Both are errors that name the key. | `entries/test_rows.py` |
| After a `table_delete`, a tie went to another row than on `simple_switch`. | Rows were listed by age. There the lowest slot wins. | They are listed by slot. | `inputs/test_command_files.py` |
| A default group of two members was turned down, with no line. | A default was one call from the reader to the bank, although the engine's miss was already a list. | A default is a list of calls throughout. | the same |
| `mc_mgrp_create 0` got a schema error. | No packet can ask for group 0. | Only sessions use it. | the same |
| GraphML from yEd was turned down. | rustworkx needs `attr.type` on every key. | ElementTree reads it, as text. | `workload/test_topologies.py` |
| `log_msg` or `assert` in a deparser got the program refused. | Every primitive there was refused. | Logs are left out, and assertions run at the end of egress. | `p4/test_assertions.py` |
| `log_msg` in a parser had no warning. | Only actions were searched. | Parsers and deparsers are too. | `p4/test_omissions.py` |
| `apply` gave none of a program's warnings, and only `status` gave `frames_limited`. | Each command had its own list. | All use `Chain.warnings_at`. | `api/test_trials.py` |
| `trace --as-test` wrote a timestamp into a test. | A trace has the time of day and live registers, and a test has neither. | The trace runs the packet again as a test would, and names the fields that differ. | the same |

**Not changed.** On `simple_switch_CLI` a blank line repeats the last command. The manual has promised that blank lines are passed over, so it now names the difference.
A traced test whose port depends on a live register still fails, since a test starts from presets.

**Cost.** A trace that changes a field runs its packet once more.
