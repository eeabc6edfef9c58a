# A clone on a later pass was misparsed

**Seen.** A tester of tenants' programs: an ingress clone of a resubmitted packet had 0x01 where `simple_switch` gives 0xaa. A recirculated
packet is treated alike.

**Cause.** That switch parses the clone anew, with the port by which the packet first came. Tasuki's clone took the headers of the pass that
made it.

**Fix.** Where the parser goes by the port, the instance type or a preserved field, every envelope has the first port, and such a clone
takes a pass of its own, in which it is parsed and skips ingress. **Still open:** a program that recirculates, and whose deparser cannot
rebuild the frame that came, is refused instead, or loses those clones if it has no session.

**Test.** `test_a_clone_on_a_later_pass_is_parsed_with_the_first_port`, `test_a_clone_on_a_later_pass_is_parsed_as_simple_switch_parses_it`,
and one that is expected to fail.

**Cost.** Such a program reserves room for twice `max_passes` less one, up to 16. A packet carries no count, so one that recirculates more often
than `max_passes` is delivered within those, and not dropped. Each envelope has 9 more bits, and the clone's has at least 34.
