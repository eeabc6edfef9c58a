# An edit waited for the rebuild of the version that it replaced

**Found by** tracing each slow edit [while a machine was away](../../runs/a-machine-that-is-away.md).

**How it showed.** Edits of tenants that had lost a copy were among the slowest, which took up to 16 s.

**Cause.** The lost copies of the old version were rebuilt while the edit was on its way, and the edit waited for that move. Also, a tenant with a silent rack never counted as unharmed. So its edit's routes were not installed during the outage, and the old version was routed once more at the flip.

**Fix.** An edit that is on its way flips before the rebuild, if it does so within 5 s (`rollout/draining/wanted_moves.py`). Harm that no routes could avoid no longer holds back an edit's early routes.

**Test.** Five tests of edits in `tests/rollout/test_absent_machines.py`.

**Cost.** If the edit is late, that tenant's backup returns up to 5 s later.
