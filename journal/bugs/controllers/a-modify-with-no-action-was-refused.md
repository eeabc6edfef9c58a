# A MODIFY with no action was refused, and a const row's rates were dropped beside its count

**Seen.** Found by a model that wrote none of the code. A MODIFY that only cleared a row's counter was `INVALID_ARGUMENT`, although the specification allows it. One of a const row, with both rates and a count, got OK and set no rates.

**Cause.** Only const rows could leave the action out, by two special cases of which the first won.

**Fix.** Both cases are gone. Any MODIFY with no action changes the parts that it has, and keeps the others.

**Test.** `tests/p4runtime/test_partial_writes.py`.

**Cost.** None.
