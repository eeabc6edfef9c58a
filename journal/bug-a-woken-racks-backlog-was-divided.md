# Open: a woken rack's backlog can be passed

**How it showed.** A rack was paused for 2.5 s, with over 2 MB sent to it meanwhile. In 6 of 72 wakings, some 900 packets passed 2 MB of older ones, at the register and at the port.

**Cause.** The rack heard of its new routes a turn before it had a hop in them. The old `Ingress` gave one turn of its packets to the new one, which could only buffer them, and kept the rest.
When the hop came, the older entry's packets went first.

**Fix.** An old `Ingress` keeps all its packets while the new one could only buffer them.

**A second cause.** The case still reordered a flow in 3 of 24 wakings. A turn that had entered the new `Ingress` and came back from a dying link was buffered there, behind the old `Ingress`'s later packets.
What a dead link gives back now goes first. 
**A third.** The first turns took the leaf that had returned first. When the preferred one followed, nothing waited: an entry that began on its backup had not noted that, and a backlog ignored a `Flush` anyway.
Both are mended: `test_the_rest_of_a_ports_backlog_waits_too_before_it_takes_the_hop_that_has_returned` in `tests/forwarding/test_overtaking.py`.

**What is left.** In 3 of 72 wakings since, some 40 new packets passed the backlog's last 800, just after its first turn. That is untraced, and no rig has shown it.

**Test.** `test_a_backlog_of_several_turns_is_not_divided_by_an_ingress_that_has_no_hop_yet` and the next, in `tests/forwarding/test_order.py`.

**Cost.** Such packets keep their generation open until a hop returns or a leader resumes them.

**Found by.** A tester of the core promises.
