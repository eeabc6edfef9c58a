# A P4Info from before a reordering swapped arguments

**Seen.** Found by a model that wrote none of the code. An edit reordered two parameters, and the deployment's `p4info` stayed. Old rows were read swapped, and new rows were stored swapped.

**Cause.** Keys, parameters and packet metadata were bound by position.

**Fix.** They are put in the program's order, by name, before anything is bound. Any whose names the program lacks take the places that are left. A controller's header takes its order and widths from the program's header with those fields.

**Test.** `test_keys_parameters_and_packet_metadata_are_bound_by_name…` in `tests/p4runtime/test_p4info.py`.

**Cost.** None.
