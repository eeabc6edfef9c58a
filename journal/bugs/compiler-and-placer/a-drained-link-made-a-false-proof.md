# A drained link made a false proof

**Seen.** A review of the fix for false proofs: while a link was drained for maintenance, a refusal for `max_hops` or `no_path` was called
proven, though the same request is placed once the link is back.

**Cause.** Both proofs measured paths in the view that routes use, which lacks the drained links. Drained switches were already left in.

**Fix.** They are proven only if they hold with every link.

**Test.** `test_a_link_that_is_drained_for_now_is_no_proof`.

**Cost.** None.
