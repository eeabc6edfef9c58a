# A replica's string port was read as ASCII

**Seen.** Found by a model that wrote none of the code. `port: "3"` meant port 51, and every copy was dropped.

**Cause.** A replica's port has no type in the P4Info, and was always a number.

**Fix.** It is a decimal string if the program copies a string to or from a port. To go by any string type would misread port 51 in a program whose strings are only VRFs.

**Test.** `test_a_replicas_port_is_a_string_only_where_the_programs_ports_are`.

**Cost.** None.
