# A P4Runtime call to a missing deployment bound no key

**Seen.** Found by a model that wrote none of the code. A keyed Write got `NOT_FOUND`. The deployment was made again, and a late copy deleted its row.

**Cause.** The server looked for the deployment before the call took its key's turn, so the refusal was not stored.

**Fix.** `control/p4runtime/missing.py` reads the request, and looks again in the key's turn. That also covers a new pipeline, and a Write whose deployment is deleted while its request arrives.

**Test.** `test_a_call_that_found_no_deployment_does_not_change_a_later_one` in `tests/p4runtime/test_late_copies.py`.

**Cost.** Such a refusal takes a commit.
