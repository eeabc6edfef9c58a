# A successor led later than was promised

> **Open.** 0.5.0 closed it by restating the promise, and no successor led sooner for that. [A review of loosened tests](../../runs/the-loosened-tests-of-0.5.0.md) brought back the promise, its test, and its verdict, `successors_lead_in_time`.

**Seen.** P90 promises another leader 0.3 s after a kill, and 3.5 s after a pause. It first answered 0.6 to 3 s after a kill, 3.8 to 4.6 s
after a pause, and 4.8 to 8.4 s after a cut, on busy cores.

**Cause.** Those two times are only the silences that a candidate waits for. It counts them from its next look at the store, which is up to
0.1 s later, or after etcd's own election. Then it bids, loads the state and waits for the nodes' reports.

After a cut, on an idle cluster, the bid came after 3.9 to 4.3 s, of which 0.4 to 0.8 s were the store's time-outs and election. The first answer took 0.3 s more, or 1.2 s if a controller was lost with the leader,
since a new leader kept that one's share for it for 1 s.

**Fix, in part.** A candidate now gives the controllers that second while it waits out the silence (`RollCall`), and keeps no share for those that let it pass. The first answer then came 0.2 to 0.4 s after the bid, 5 times of 5,
and 4.2 to 4.7 s after the cut. Its test is `test_a_successor_keeps_no_share_for_a_controller_that_was_absent_while_it_waited` in `tests/control/domain/test_offers.py`.
It costs a handshake with each controller, once a second while the leader is silent.

**Not done.** To keep the promise, the silence would have to be about 2.3 s, which would depose more leaders that are only slow. After a kill even none at all would be too much, since a term takes 0.3 s to begin.

**Test.** `test_a_successor_leads_as_soon_as_is_promised` in `tests/control/test_giving_way.py` is expected to fail. It shows only the part
before the bid.

**Found by.** The promise check.
