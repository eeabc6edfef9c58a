# `entries modify` removed a row's rate limit and time-out

**Seen.** Found by a model that wrote none of the code. The command said "Modified 1 entry". Every packet was then green, and the row never timed out. A controller's metadata went too.

**Cause.** A modification replaced the whole row, and the command's words cannot give those parts.

**Fix.** An update says which parts of its row it `Keeps`, and the leader fills those in as it decides the write (`entries/partial.py`). Reading the row in the command would have raced with other writers.
A P4Runtime `MODIFY` with an action and no `meter_config` still resets the rates: "Direct Resources" in the specification requires that, although `simple_switch_grpc` keeps them.

**Test.** `tests/p4runtime/test_partial_writes.py`.

**Cost.** A long write that modifies rows with time-outs or metadata is decided row by row, and one that gives time-outs is read by Python.
