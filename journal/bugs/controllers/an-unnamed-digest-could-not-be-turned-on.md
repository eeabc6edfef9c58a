# A digest with no named type could not be turned on

**Seen.** Found by a model that wrote none of the code. A `DigestEntry` for `digest(1, {a, b})` failed, with the other digests of its batch.

**Cause.** p4c calls it `digest_0` in the P4Info and `tuple_0` in the JSON, and digests were matched by name.

**Fix.** Such a digest is matched by its members' widths. The numbers cannot be used: the P4Info counts calls, and the JSON counts types.

**Test.** `test_a_digest_with_no_named_type…` in `tests/p4runtime/test_finer_points.py`.

**Cost.** None. Two such digests with the same widths still need named types, which p4c's warning also asks for.
