# A clone on a later pass was misparsed

**Seen.** The independent review of what tenants use in 0.3.0: an ingress clone of a resubmitted packet had 0x01 where `simple_switch` gives
0xaa. A recirculated packet is treated alike.

**Cause.** That switch parses the clone anew, with the port by which the packet first came. Tasuki's clone took the headers of the pass that
made it.

**Fix.** Where the parser goes by the port, the instance type or a preserved field, every envelope has the first port, and such a clone
takes a pass of its own, in which it is parsed and skips ingress. At first any packet could use those extra passes, and a check of the
fixes saw 7 passes delivered where `max_passes` was 4. A count in the envelope would have made the program depend on `max_passes`. Instead,
every other packet spends the clones' pass idle, so a packet's own passes always lie in the same layers of its routes. **Still open:** a
program that recirculates, and whose deparser cannot rebuild the frame that came, is refused instead, or loses those clones if it has no
session. The clone would need all of that frame carried beside the changed one.

**Test.** `test_a_clone_on_a_later_pass_is_parsed_with_the_first_port`, `test_a_clone_on_a_later_pass_is_parsed_as_simple_switch_parses_it`,
`test_the_passes_of_clones_neither_use_up_max_passes_nor_add_to_it`, and one that is expected to fail.

**Cost.** Such a program reserves room for twice `max_passes` less one. Each envelope has a byte and 9 bits more, and the clone's has at
least a byte and 34 bits.
