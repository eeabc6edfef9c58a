# Open: excess that fills a later link to the standby delays packets within demand

**Seen.** A tester of the fix for late receipts saw packets within demand take up to 5.7 s, where the owner's links were fast and the
standby's slow. On evenly slow links they took up to 1.2 s, and before receipts 0.2 s. None was lost.

**Cause.** An owner sheds excess by the speed of its own first link.

**Fix.** None tried. The route's least speed could come with the `Export`.

**Test.** `test_so_it_is_while_they_fill_a_later_link_of_that_route` in `tests/forwarding/test_standbys.py` is expected to fail.

**Cost.** None.
