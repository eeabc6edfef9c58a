# A refusal for a lowered `max_metadata_bytes` named no values

**How it showed.** The reason had no subjects, and the plan showed the fabric's budget.

**Cause.** The edit kept the split that served, so only the placer refused it, and that knows no values.

**Fix.** A split that exceeds the new budget is not kept. The search then finds a smaller one, or names the dearest values. A plan takes its budget from the request.

**Test.** `tests/rollout/test_splitting_again.py`.

**Cost.** One more search for such an edit.

**Found by.** A model that wrote none of the code, on real clusters of 0.7.0.
