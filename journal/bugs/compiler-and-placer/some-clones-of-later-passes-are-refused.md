# Open: some programs that clone and recirculate are refused

**Seen.** Such a program is refused, or loses those clones with a warning, if its parser goes by the port and its deparser cannot rebuild
the frame that came.

**Cause.** The clone must be [parsed anew](a-clone-on-a-later-pass-was-misparsed.md), and that frame is gone.

**Fix.** None tried. All of that frame would have to be carried beside the changed one.

**Test.** `test_a_clone_on_a_later_pass_is_supported_where_the_deparser_leaves_a_header_out` in `tests/split/test_replication.py` is
expected to fail.
