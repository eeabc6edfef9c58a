# A restarted rack's backlog was all excess

**Seen.** A check of the operator's tools upgraded a cluster under one flow at a third of its demand, which had a queue on a link. Some 25 to 60 packets
were dropped as `over_demand`, in 2 of 5 upgrades, and in 3 of 4 more.

**Cause.** What hosts send while a rack restarts comes before its port has a policer, and was all marked as excess. A link with a queue drops that.

**Fix.** As the port opens, the mark is taken from up to 3 s of its demand. Four more upgrades dropped nothing.

**Test.** `test_what_a_restarted_rack_has_kept_is_excess_only…` in `tests/rollout/test_late_ports.py`.

**Cost.** A port that opens may bring in 3 s of its demand at once. The rack cannot tell how long it was away, so after a longer outage the rest is still excess.

**Open.** In 4 of the check's 5 upgrades, packets of that flow also arrived out of order after the racks' restart, though in order at the register. Eight further runs did not show it, and it is untraced. New routes may have passed the old ones' queue.

**Since.** A port gave up on old routes after 2 s, which a deep queue outlasts. That limit is gone: see [marks](../../decisions/marks.md). The upgrade itself was not run again with a queue.
