# A move of a store that was cut short kept the old cluster's machines

**Seen.** By reading: the second try of a restore to a new cluster file kept the old one's homes and machines. A check of the fix for such
moves left it as a lead.

**Cause.** The restore claimed the store before it had replaced the content. So the second try did not take it for a move.

**Fix.** It claims the store after its commit.

**Test.** `test_a_store_passes_to_another_cluster_only_together_with_its_content` in `tests/store/test_term.py`.

**Cost.** A move takes one more epoch.
