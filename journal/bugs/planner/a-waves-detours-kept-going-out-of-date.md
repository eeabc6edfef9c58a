# A wave's detours kept going out of date

**How it showed.** On a full fabric with a few tenants of 64 ports, an edit waited up to 4.5 s for its switches to be claimed, with no failure and nothing in the way.

**Cause.** A claim was made only in a step in which every bystander's ordered routes were valid. A route is void once one of its deployment's hosts leaves or returns, and with 10 to 20 bystanders some route nearly always was.
After three orders the step searched and waited, which stopped every commit for 0.3 to 0.6 s. A switch that shared a bystander with such a wave waited behind it, so one edit took up to three claims.

**Fix.** On a calm fabric the switches are claimed first, and each bystander detours by itself: `rollout/draining/prompt_claims.py`. See [the decision](../../decisions/fewer-waves.md).

**Test.** `tests/rollout/test_waves.py`, the first two tests.

**Cost.** If a detour is turned down, the other bystanders may have detoured for nothing, once.

**Found by.** A trace of the claims in `benchmarks.control.fullness`.
