# One crash undid writes where no standby had room

**Found by.** A model that wrote none of the code. It read the documents.

**How it showed.** With two programmable switches, the owner was alone while the other was reprogrammed, drained or dead. Its crash lost about a second of shown writes.

**Cause.** Only a switch could be a standby, and the store stood in.

**Fix.** [A rack keeps the cells](../../decisions/two-members-have-each-shown-write.md). **Still open:** two holders that must share a domain or a machine lose a second with it.
A rack's standby would keep those writes too, but every crash of the owner would then stop flows until a leader acts. An owner is also still alone if the way to every rack lacks route entries.

**Test.** `test_a_rack_keeps_the_cells_that_no_switch_has_room_for`. `test_the_crash_of_the_only_domain_with_room_undoes_no_shown_write` is expected to fail.

**Cost.** While a rack is the standby, its failure or its switch's stops the register until a leader acts.
