# A silent store member or orchestrator showed as down only after 8 s

**Seen.** Found by a check of the core. The documents say two seconds. Pauses of 5 s mostly never showed.

**Cause.** It took two looks that each waited 3 s, a second apart.

**Fix.** A look waits 2 s, and one that times out on time is enough.

**Test.** `tests/control/test_health.py`.

**Cost.** None.
