# Undoing an edit that never served emptied the registers

**Seen.** Version 1 counted packets in a register. Under a pause, a version 2 resized or removed it, and was undone. Traffic went from
version 1 to the same program, and a flow that had counted 50 counted 1, with `register_losses` 0.

**Cause.** A register's id names its contents, and a build looked for it in the latest earlier build only, which had never served.

**Fix.** `control/builds.py` searches every build that may still serve, the latest first. Under a pause it takes the serving one first, so
that undoing held presets keeps the cells too.

**Tests.** `test_undoing_an_edit_that_never_served_keeps_the_register` and `test_presets_of_a_version_that_never_served_are_not_inherited`, in `tests/control/test_builds.py`.

**Cost.** None.

**Found by.** The independent review of forwarding in 0.3.0.
