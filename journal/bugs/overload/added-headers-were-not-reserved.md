# Headers that a program adds were not reserved

**How it showed.** A tunnel added 256 bytes to packets of 64. It had under 5 Mbit/s reserved and sent 23 on a link of 20, and both it
and its neighbour lost packets.

**Cause.** Demand was counted as it enters.

**Fix.** Links keep room for the *least* growth: the headers that every packet which is not dropped gains (`p4/growth.py`). Whatever
else a deployment sends takes only idle capacity, so its neighbours lose nothing.

**Still open.** Growth that depends on entries or on the packet has no room, and can cost the deployment its own packets. Reserving
the greatest growth was not chosen: generated programs have a tunnel that only some entries use, and it could refuse demands that fit.
No rule at admission is right for both: the same program, entries and demand fit a link or overload it, by which packets the hosts then send,
and a demand does not say that. Going by the entries helps only until the next write.
Checked by a model that did not write it: **it holds for demands as they are written today.** It does not show that the loss must stay, since a demand could state its growth, or the greatest growth be reserved at the price of refusals.

**Test.** `tests/place/test_growth.py`, whose last test is expected to fail.

**Cost.** The growth is reserved along the whole route, also before the segment that adds it.

**Found by.** The independent review of the packet engine in 0.3.0.
