# A replica's port was read as ASCII if the parser copied the port

**Seen.** The port "3" was port 51, if the program copied between a port and a string only in its parser, or under an `if` in an action.

**Cause.** The search for such copies saw only the top-level statements of actions.

**Fix.** It goes through all statements, the parser's too.

**Test.** `test_ports_are_strings_if_the_parser_copies_one_to_a_string_key` in `tests/p4runtime/test_strings.py`.

**Cost.** None.

**Found by.** A model that wrote none of the code.
