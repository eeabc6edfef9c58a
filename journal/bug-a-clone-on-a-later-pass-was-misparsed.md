# A clone on a later pass was misparsed

**How it showed.** An ingress clone of a resubmitted packet had 0x01 where `simple_switch` gives 0xaa. By that switch's source, a recirculated packet is treated alike.

**Cause.** It parses the clone anew, with the port by which the packet first came. Tasuki's clone takes the headers of the pass that made it.

**Fix.** Where the parser goes by the port, the instance type or a preserved field, the program is refused, or its clones are left out if it has no session.
**Support is still open:** the clone would need a pass of its own, and every envelope the first port.

**Tried, and undone.** Giving the clone a pass of its own parsed it rightly, but a packet carries no count of the program's own passes. A tester
of the fixes saw packets of 5 and 7 passes delivered where `max_passes` was 4, and a clone lost on a 16th pass. Another try needs that count
in the envelope, and must refuse or lift the cap where twice `max_passes` less one exceeds 16.

**Test.** `test_a_clone_that_simple_switch_would_parse_otherwise_is_refused_and_not_misparsed`, and one that is expected to fail.

**Cost.** Such programs were accepted before.

**Found by.** The independent review of what tenants use in 0.3.0.
