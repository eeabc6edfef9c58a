# A woken rack's backlog was passed

**How it showed.** A rack was paused for 2.5 s, with over 2 MB sent to it meanwhile. In 6 of 72 wakings, some 900 packets passed 2 MB of older ones, at the register and at the port.

**Cause.** The rack heard of its new routes a turn before it had a hop in them. The old `Ingress` gave one turn of its packets to the new one, which could only buffer them, and kept the rest.
When the hop came, the older entry's packets went first.

**Fix.** An old `Ingress` keeps all its packets while the new one could only buffer them.

**A second cause.** The case still reordered a flow in 3 of 24 wakings. A turn that had entered the new `Ingress` and came back from a dying link was buffered there, behind the old `Ingress`'s later packets.
What a dead link gives back now goes first. 
**A third.** The first turns took the leaf that had returned first. When the preferred one followed, nothing waited: an entry that began on its backup had not noted that, and a backlog ignored a `Flush` anyway.
Both are mended: `test_the_rest_of_a_ports_backlog_waits_too_before_it_takes_the_hop_that_has_returned` in `tests/forwarding/test_overtaking.py`.

**A fourth.** In 3 of 72 wakings since, some 40 new packets passed the rest of the backlog. A trace of 192 wakings caught it twice. The rack had got two commits in quick succession. The middle `Ingress` had
buffered new packets behind the backlog, and the third had no hop yet. So the middle one, which had a hop and was no entrance any more, sent its own. That fits the promise check's one packet too.

**The common cause.** A port's packets waited at several entries, and no rule ordered them all. Random orders of commits, cuts, turns and rebindings at one rack, on the rig, reordered a flow in 4 to 27% of runs.
They also showed a new `Ingress` with hops for only some groups, and packets that a dead link gave back to two generations.

Now each lot has a position in its port's line. An `Ingress` that takes a backlog renumbers the line, so what comes back to it is ahead of the rest. An older entry sends only what is first in line.
What was left took the loss of both leaves in a flip, and is [mended with the backups](a-backup-passed-packets-on-their-way.md).

**Test.** `test_a_backlog_of_several_turns_is_not_divided_by_an_ingress_that_has_no_hop_yet` and the next five, in `tests/forwarding/test_order.py`.

**Cost.** Such packets keep their generation open until a hop returns or a leader resumes them. After a flip a port also waits for its queue to one leaf, if its other leaf is down.

**Found by.** A check of the core promises.
