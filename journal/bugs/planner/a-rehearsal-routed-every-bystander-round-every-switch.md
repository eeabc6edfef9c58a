# A rehearsal routed every bystander round every switch

**How it showed.** The rehearsal of an edit of a tenant with 64 ports took 6 s, on links that were nearly empty. Others took 1.2 and 1.7 s, where most take under 0.2 s.

**Cause.** A deployment's backups prove that it has a detour, and then none is worked out. But if one deployment on a switch had no backups, all were routed. An edit in place rests on one copy for a while, so it is such a deployment.
The routes were then stored as a schedule, which makes the planner look at more deployments in every step.

**Fix.** Only the deployments without backups are routed. If all links stay roomy, nothing is stored. Otherwise all are routed, as before.

**Test.** `tests/rollout/test_waves.py::test_the_detour_of_a_deployment_with_no_backups_needs_no_schedule_if_links_are_roomy`.

**Cost.** On tight links the deployments without backups may be routed twice.

**Found by.** A trace of the jobs in `benchmarks.control.fullness`.
