# Every flip sent each register whole to its standby

**Seen.** A check of the core edited one entry of a program with two large registers, on slow links. Packets were 24 s late behind the
snapshots. With receipts, every packet would have waited for them.

**Cause.** A new generation's owner could not know that its standby had not gone another way, so it always sent all its cells.

**Fix.** It sends the stamp that it had. A standby with the same takes the new one, and any other asks for the cells. An old owner closes
only once its last stamp has a receipt.

**Test.** `test_a_flip_sends_a_standby_the_cells_only_if_it_lacks_them` in `tests/forwarding/test_standbys.py`.

**Cost.** A new standby gets its cells one round trip later.
