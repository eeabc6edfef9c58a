# A removed machine took the lead

**Seen.** A dead machine was removed, repaired, and booted with its old file while nobody led. It led, and was never refused.

**Cause.** Only a leader's cluster file knew of the removal, and this leader had the old one.

**Fix.** An orchestrator resigns, and stands back for 5 s, if the store knows a later layout and does not know its machine. The next leader refuses that machine.

**Test.** `tests/cluster/test_replacing_machines.py`.

**Cost.** Its bid costs one short term.

**Later.** It could still lead once its name had gone to a new machine, since the store knew machines only by name. Each machine's record now has the layout that added it, and an orchestrator with an earlier layout stands back too.

**Found by.** A model that wrote none of the code.
