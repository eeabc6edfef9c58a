# A woken rack sent the newer part of its backlog first

**How it showed.** A rack was paused for 2.5 s, with over 2 MB sent to it meanwhile. In 6 of 72 wakings, some 900 packets passed 2 MB of older ones, at the register and at the port.

**Cause.** The rack heard of its new routes a turn before it had a hop in them. The old `Ingress` gave one turn of its packets to the new one, which could only buffer them, and kept the rest.
When the hop came, the older entry's packets went first.

**Fix.** An old `Ingress` keeps all its packets while the new one could only buffer them.

**A second cause.** The case still reordered a flow in 3 of 24 wakings. A turn that had entered the new `Ingress` and came back from a dying link was buffered there, behind the old `Ingress`'s later packets.
What a dead link gives back now goes first. One run of the case had no reordering in 24 wakings, but that was before this fix was whole, so the case is a weak witness. In one of those wakings the backlog was lost, and counted.

**Test.** `test_a_backlog_of_several_turns_is_not_divided_by_an_ingress_that_has_no_hop_yet` and the next, in `tests/forwarding/test_order.py`.

**Cost.** Such packets keep their generation open until a hop returns or a leader resumes them.

**Found by.** A tester of the core promises.
