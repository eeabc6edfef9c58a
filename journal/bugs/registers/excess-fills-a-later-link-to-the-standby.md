# Excess that filled a later link to the standby delayed packets within demand

**Seen.** A check of the fix for late receipts saw packets within demand take up to 5.7 s, where the owner's links were fast and the
standby's slow. On evenly slow links they took up to 1.2 s, and before receipts 0.2 s. None was lost.

**Cause.** An owner shed excess by the speed of its own first link.

**Fix.** Each relay puts into a receipt the speed of the slowest link beyond it. Unlike a figure in the routes, that follows a change of the fabric, at which each relay sends one unasked.

**Test.** `test_so_it_is_while_they_fill_a_later_link_of_that_route` in `tests/forwarding/test_standbys.py`.

**Cost.** Nine bytes in a receipt.
