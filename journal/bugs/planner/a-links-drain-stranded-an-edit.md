# A link's drain left an acknowledged edit with no way to go live

**How it showed.** A check of the operator's tools drained one of a rack's two uplinks, or retired it, while a paused version
had yet to be loaded on the rack's other switch. That was granted, and after `resume` the version never went live.

**Cause.** The trial of a change rehearsed only the releases that used the link. Those that needed it for a detour were not
looked at, and neither were edits that came during the trial, or before the planner had the new fabric.

**Fix.** All unfinished rollouts are rehearsed on what will be left: in the trial, when the change is stored if they began
meanwhile, and before their own acknowledgement from then on. A change waits up to 30 s for a rollout that needs the link.
It is refused if that is paused, or still unfinished.

**Test.** Three in `tests/rollout/test_fabric_changes.py`.

**Cost.** Such a request is answered later, or refused, even where the paused version could be placed elsewhere. While a
change waits for its new nodes, each edit is rehearsed twice.
