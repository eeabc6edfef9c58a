# Routes between the flip and the last copy were charged to nobody

**How it showed.** An edit went live on one copy of two and stayed so, with no fault. Its traffic had taken the only
detour of a neighbour, which had to leave the late copy's switch.

**Cause.** The rehearsal skipped the deployment as unaffected by that drain, and so left out its load on the early
copies.

**Fix.** That load is charged while the others' detours are sought.

**Test.** `tests/rollout/test_schedules.py`.

**Cost.** None that was measured.

**Found by.** Following the reviews' leads, or mending their finds.
