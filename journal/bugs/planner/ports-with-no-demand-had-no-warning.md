# `single_failure` passed over ports with no demand

**Found by** a review of the placer.

**Seen.** One switch was the only way between two ports, and no warning named it. A deployment with no `demand` at all was warned only of failures that take both holders of a register.

**Cause.** Failures were tried on the routes that carry load, and only pairs with demand have those.

**Fix.** `place/routes/idle_pairs.py` tries the other pairs on the finished graph. To walk each pair would cost the square of the ports. So it walks from each port to the last segment, and from each last segment to each port, and joins the halves.

**Tests.** In `tests/place/test_machines.py`, the warning is held against a walk of every pair under every failure, on 60 random graphs with random demands.

**Cost.** A deployment with such a switch is now `degraded`, as it would be with demand. One that was placed by an earlier release can show a machine or a domain as a flaw until its next edit.
