# Short rows with wide keys filled the leader

**How it showed.** One batch on a table with fifteen keys of 16,384 bits took the leader past 3 GB in 8 s.

**Found by.** A review of the fixes for secrets, tokens and costly requests.

**Cause.** One byte of an exact key stands for a mask of the key's whole width, and a key that is left out for its bounds.
Only an entries file was held to `MAX_MATCH_WORDS`.

**Fix.** A write over HTTP and a batch are held to it too, before their rows are made.

**Test.** `tests/writes/test_swelling.py`, and `tests/p4runtime/test_costly_requests.py`.

**Cost.** A write of 100,000 rows may have 83 words of keys in each.
