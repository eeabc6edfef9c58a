# The end of one drain put another's switch back in service

**How it showed.** A switch was `ready` for a harmless drain. A second drain, which allowed drops, named it too. When that
one ended, routes were committed over the switch, which the operator had been told might be powered off.

**Found by.** A check of tenants' commands saw it once, and a later review reproduced it.

**Cause.** When a leave to drop ends while flows are dropped, all of that request's switches are recalled, since any may
owe its grant to the leave.

**Fix.** A request notes which of its switches had been claimed before it had that leave, and those are not recalled.

**Test.** `tests/rollout/test_overlapping_drains.py`.

**Cost.** A stored maintenance has `claimed_before`, with a default.
