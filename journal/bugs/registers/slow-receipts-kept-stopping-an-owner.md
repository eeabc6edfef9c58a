# Slow receipts kept stopping an owner, and excess slowed them

**Seen.** At 1.5 million packets a second, one run of three lost 184,789 as `hold_overflow`, and switches took five cores more than before
receipts. On slow links, a check of the receipts saw one port's excess delay the others' packets by up to 5.6 s.

**Cause.** An owner stopped whenever a receipt took over 0.3 s, so on a slow route it ran only for a part of the time. That is the likely
cause of the loss, which was not traced. It ran excess too, whose writes filled that route. And it exported every 10 ms however busy its
machine was.

**Fix.** An owner allows twice the recent lag of its receipts on top, and sheds excess unrun [while its writes fill the route](a-late-receipt-shed-excess.md), at first whenever they took over 0.1 s. On a busy machine
it exports every 25 or 50 ms.

**Test.** `test_a_slow_route_to_the_standby_does_not_keep_stopping_the_owner` and the next in `tests/forwarding/test_standbys.py`.

**Cost.** An owner that is replaced while its receipts are slow loses more than 0.3 s of packets. On a busy machine, a segment with
registers delays packets by up to 50 ms.
