# Unreported copies cancelled a crash's losses

**How it showed.** A switch that multicast died with 20 packets while its neighbours were out of reach, and `drops` stayed empty.

**Cause.** The bound on unreported copies was taken only if a node in reach had seen a link die, and only at the closing, from
stale reports.

**Fix.** The bound is kept up to date for a copier that is known to have crashed beside a neighbour out of reach. A generation
stays until such a copier has been heard of. A first fix bounded every silent copier, and so counted delivered packets as lost
when nothing had failed.

**Test.** `tests/rollout/test_unheard_copiers.py`.

**Cost.** `switch_failure` is then too high by what left the generation since the copier's last report.

**Found by.** The independent review of forwarding in 0.3.0.
