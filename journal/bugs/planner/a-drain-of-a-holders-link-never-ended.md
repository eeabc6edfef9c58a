# A drain of a register holder's last link was accepted and never ended

**How it showed.** The dry run was clean, and the drain was then blocked for good beside idle switches. Later edits waited too.

**Cause.** The trial routed the moved deployment with no holders. The real flip needs a hand-over, and no route may use a drained link.

**Fix.** The trial routes the hand-over too, and a hand-over with no other way may use a drained link. That is safe, since the drain is ready only once the old holder's release has gone.

The first fix only refused the request, with the remedy of draining the switch first. That refused sound input, and a test of the page met it by chance: it drained a link of a traced route, which now and then was
the only link of a spine with the register.

**Test.** `tests/rollout/test_redundancy.py`.

**Cost.** A second search, only while links are drained. A drain that cuts off both holders at once can still be refused, since the old version then has no copy to detour to.

**Found by.** A model that wrote none of the code, on real clusters of 0.7.0.
