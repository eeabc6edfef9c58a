# A control named `tasuki` counted nothing, and its tables were hidden

**Seen.** Found by a check of the clients. It was accepted with no warning, and then had no counters and no tables to show.

**Cause.** Names that begin with `tasuki.` are the loader's own. A program that had one was refused only if the loader had something to add
to it.

**Fix.** A new one is always refused, by name, as one with `tasuki_` is. A check of the fix found that it missed direct counters, and that
it turned down the graph and traces of a program that was deployed already. Both are mended.

**Test.** `test_a_control_cannot_take_the_name_of_what_the_loader_adds` in `tests/p4/test_loading.py`.

**Cost.** Such a control must be renamed.
