# A drain of a register holder's last link was accepted and never ended

**How it showed.** The dry run was clean, and the drain was then blocked for good beside idle switches. Later edits waited too.

**Cause.** The trial routed the moved deployment with no holders. The real flip needs a hand-over, and no route may use a drained link.

**Fix.** The trial routes the hand-over too, and refuses with the remedy: drain that switch first. Letting a hand-over use the link would accept the request, and was not built.

**Test.** `tests/rollout/test_redundancy.py`.

**Cost.** The operator needs two requests.

**Found by.** A model that wrote none of the code, on real clusters of 0.7.0.
