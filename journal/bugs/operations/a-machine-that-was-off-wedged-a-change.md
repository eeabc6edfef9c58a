# A machine that was off wedged a change of the fabric

**Found by.** A model that wrote none of the code.

**How it showed.** With one machine dead, a change of any switch's model could neither end nor be undone, even after `machines off`. The machine could then not be drained or removed.

**Cause.** Each wait chose for itself which machines count. The wait for new models, the wait for added nodes, a borrowed turn to restart, and the maintenance of a switch that is hard to restart all ignored `off`.
A rack was given up only by way of its switches, so moving those took the word back.

**Fix.** `giving_up.is_given_up` covers a node's machine, `is_gone` is built on it, and waits for machines go through `awaited_machines`. Added nodes whose machine is off get another.
A machine that dies in its turn still halts an upgrade until it is off, and the upgrade says so: the new version may be what killed it.

**Test.** `tests/rollout/test_deadlines.py`.

**Cost.** A switch on a machine that was wrongly declared off has its old model until that machine reports and restarts it. It rejects a pipeline that does not fit.
