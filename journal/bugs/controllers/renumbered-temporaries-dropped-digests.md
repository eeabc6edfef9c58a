# An edit that renumbered p4c's temporaries dropped digests

**Seen.** Found by a check of the fixes for forwarding. With no P4Info given, each edit that added a table lost the digests of the last 20 to 250 ms before its flip.

**Cause.** A derived P4Info names a digest's members after the fields sent, which are p4c's temporaries. Their new numbers passed for other members.

**Fix.** Such names are no part of a digest's layout.

**Test.** `test_a_digest_keeps_its_layout_if_only_p4cs_temporaries_are_renumbered` in `tests/p4runtime/test_notifying.py`.

**Cost.** With no P4Info, an edit that swaps two such members of one width is not noticed, even where it renumbers them.
