# A paused namesake was deleted for good, or overwritten

**Found** in 0.7.0, on a real cluster, by a model that wrote none of the code.

**Seen.** A new deployment had a deleted one's name, and was paused before it served. `delete` promised an undelete and kept nothing of it. `undelete` replaced it instead of answering 409.

**Cause.** Any such deployment was taken for an undelete that had been cut short.

**Fix.** [One commit, from the deployment's own records](../../decisions/bringing-a-deployment-back.md). An undelete has no state in between any more, so the guess is gone.

**Tests.** `tests/p4runtime/test_undeleting.py`: `test_a_paused_namesake_that_never_served_is_not_replaced_and_comes_back_paused`.
