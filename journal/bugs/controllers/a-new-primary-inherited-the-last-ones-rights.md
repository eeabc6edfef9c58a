# A new primary inherited the last one's rights

**Seen.** Found by a model that wrote none of the code. A higher bid with no `role` got no packet-ins, and could not set the pipeline.

**Cause.** Only a bid that had a `role` set the config.

**Fix.** Each bid that makes or keeps a primary sets it.

**Test.** `test_a_winning_bid_with_no_role_has_all_rights`.

**Cost.** None.
