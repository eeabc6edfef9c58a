# A restore forgot that a cut-off rack goes on serving

**Seen.** A write got 200 while that rack's packets met the old rows, and a drain called its switches drained.

**Cause.** The generation that stands for the ended routes had neither ports nor switches.

**Fix.** It keeps both, and `routing/ended_routes.py` says which racks may still admit packets. A deployment that the backup lacks has no
such generation, so its cut-off routes are still forgotten.

**Test.** `tests/rollout/test_restores_beside_a_cut.py`.

**Cost.** Writes get 202, and drains wait, as they do beside any cut.

**Found by.** A model that wrote none of the code.
