# The rest of a repeated P4Runtime call went to a later deployment of the same name

**Seen.** Found by reading the fix for repeated writes. A batch whose entries were stored, and whose deployment was then
deleted and made again, set its registers in the new one when it was repeated. A repeated `SetForwardingPipelineConfig` was carried out
however old it was.

**Cause.** The deleted deployment's receipt was found, but one that was not finished meant "go on". Only `Write` looked at a repeat's age.

**Fix.** An unfinished receipt of a predecessor ends the call with `NOT_FOUND`, and pipelines go by their age as writes do.

**Test.** `test_the_rest_of_an_interrupted_batch_does_not_go_to_a_new_deployment_of_the_same_name` and
`test_a_repeated_set_pipeline_that_is_older_than_its_deployment_is_rejected` in `tests/p4runtime/test_side_by_side.py`.

**Cost.** A repeated pipeline that is over 30 s old may be `UNAVAILABLE` though it was never set.
