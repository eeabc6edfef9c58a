# Open: on too few cores, edits and drains of a full fabric take minutes

**Seen.** `planted-wan` and `planted-clos` were run on three cores, with every tenant editing and every kind of fault at once, which
leaves no leader in place for long. On the WAN, two edits had no answer in 150 s, eight versions took over a minute to go live, and one
drain was undecided after a minute. On the Clos, three drains were.

**Cause.** On the WAN the cores are full: the control plane takes about 1.4 and the 108 nodes about 1.2. Splits, which run behind both, took
411 s for 69 s of processor time. Packets were seconds late with no failure, and a switch is empty only behind its last packet, so one wave
took up to 20 s. Each new leader also splits and places every waiting edit again. The drains of the Clos each met two or more changes of
leader or of controller, and were not traced further.

**Fix.** Later, of [slow claims](a-slow-claim-took-all-the-planners-time.md), [too many placers](placers-took-every-core.md),
[routes that queued up](routes-came-faster-than-they-closed.md) and [a drain that stood back](new-leaders-kept-a-drain-standing-back.md). With
those, one run of the Clos had no fault. Two of the WAN had 9 each, against 18 before: versions that took 60 to 92 s, drains undecided after a minute
in which there was often no leader, counts of packets that were seconds late, and in one run two edits with no answer. The cores are still full. Each set
of routes spans half the fabric, and takes 5 to 10 s to close there.

Before, only of the work that was thrown away by one leader: [at a request's deadline](a-slow-leader-never-finishes-an-edit.md), and
[in races for room](a-placement-lost-every-race.md). 

Three later runs of the WAN, on six cores of a host that was otherwise full, had 12, 19 and 7 faults, and two of the Clos had one each. They led to
[a rack's last report](../counts/a-slow-step-hid-a-racks-last-report.md) and [a race with nobody](new-entries-lost-a-race-with-nobody.md). What is left is time.
In a run that logged each job there were seven leaders in three minutes. A split took up to 22 s with its wait, and each new leader made it again. A step that tries to claim
blocked switches took up to 10 s, during which no routes are committed or closed. Keeping splits in the store was not tried. It needs a key that covers all their inputs,
since a wrong match would run a wrong program, and it would not keep placements or rehearsals.

At cf97658e the WAN had 3 faults and the Clos 1. One was a drain that was undecided after a minute in which the leader failed three times. The others were 16 to 78 packets
that were lost although they were sent 1 to 3.5 s before a node failed. They were probably still on their way, which was not traced.

**Test.** `test_an_edit_gets_through_leaders…` in `tests/rollout/test_time.py` is expected to fail. The rest takes a whole cluster and six minutes.

**Cost.** None.
