# Repairs in quick succession kept an owner busy for 20 s

**Seen.** A check of the data plane paused a controller, and then the owner of a recirculating program's registers. In 2 of 91 tries the flows then stood still for 19 and 29 s.

**Cause.** Each repair resumes every place at which the last one's owner may hold packets, with a `Run` for each pass and segment still to go. The fourth in a row gave that owner over 300.
Whenever one closed, each of the others listed all those that go before it. Replayed in memory, the two stored states took 22 and 35 s of processor time, with no packet.

**What was mended.** An entry stops at the first that goes before it, and knows its own rank and registers. The same states take 1.6 and 3.5 s.

The entries also closed one after another, since each stayed open until its turn, to confirm the cells. That took two hops for each rank and a look at all the others.
Now a ranked `Run` closes as soon as it has no packet and can get none, and leaves the cells to those with no rank. With 300 empty ranks of two passes, all is quiet
after 12 hops and 0.4 s of processor time, where it took 612 and 28 s with the first change alone.

With the two pauses at most 0.1 s apart, the check's run had stalled for 18 s or more in 5 of 32 tries. With both changes it did in none of 156. In 8 of those the owner got over 400 entries,
and no packet was more than 3.2 s late, the pause of 2.5 s included.

**What is left.** The number of entries still grows with each such repair. To resume only places that can have packets was not tried: one that is missed reorders a flow at its register.
The same check once found such a program's register with no owner for 60 s. No state was kept, so it is not known whether this was the cause.

**Test.** `tests/forwarding/test_many_resumes.py` and `test_many_ranks.py`. What is left has none.

**Cost.** None.
