# One bad update in a large batch hung the leader

**How it showed.** 50,000 sound updates and one insert of a row that existed silenced the leader for over 34 s.

**Cause.** All statuses go in one trailer, which `hpack` Huffman-codes in quadratic time.

**Fix.** The server sends its headers without Huffman coding, and joins the statuses from encodings that it keeps.

**Test.** `tests/p4runtime/test_costly_requests.py`.

**Cost.** Such a trailer is somewhat longer.

**Found by.** The independent review of what tenants use in 0.3.0.
