# A removed machine returned under its successor's name

**Seen.** Machine c was removed, and new hardware was added as c. The old one booted, and its reports stood for the new one.

**Cause.** Adding a machine took its name off the list of removed ones, and a report had only the name.

**Fix.** The cluster file notes the layout that added each machine. A report with an earlier layout is refused as a removed machine is.

**Test.** `tests/cluster/test_replacing_machines.py`.

**Cost.** Machines that 0.7.0 added have no such note.

**Found by.** A model that wrote none of the code.
