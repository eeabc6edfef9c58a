# A restore amid a drain left copies unloaded for good

**Seen.** In a run of fresh seeds by the project's lead: `--stops`, seed 4200357. A drain was under way at a restore, and was called off later.
Two deployments then waited for good for the drains of their spares' switches.

**Cause.** A restore loads every switch afresh, but left out those under maintenance. They stay in service until their copies have moved, so the first
routes crossed them. On tight links those could never leave again.

**Fix.** Such a switch is recalled and loaded while it is still empty, as one is that has restarted. One that may be drained with drops is not.

**Test.** `test_a_restore_loads_a_copy_on_a_switch_whose_drain_is_blocked…` in `tests/rollout/test_tight_links.py`.

**Cost.** Such a drain takes one reprogramming longer.
