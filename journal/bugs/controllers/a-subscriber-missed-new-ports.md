# A gNMI subscriber was never told of ports that an edit adds or removes

**Seen.** Found by a check of the clients and connectors, from reading the code. A subscription gave the first values and nothing more.

**Cause.** It took ports never to change.

**Fix.** A stream looks at the ports that serve twice a second. One that has gone is sent as DOWN, and then deleted.

**Test.** `tests/p4runtime/test_pipelines_and_arrays.py`, `test_a_subscriber_is_told_of_the_ports_that_an_edit_adds_and_removes`.

**Cost.** None.
