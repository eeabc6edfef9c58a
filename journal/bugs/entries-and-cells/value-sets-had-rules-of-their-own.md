# Value sets had rules of their own

**Who found it.** A model that wrote none of the code.

**How it showed.** A controller's members were replaced by the file's in an edit with `keep_entries: true`, and in any undo. A held undo that never served reverted them too, uncounted.

**The cause.** The manual counts value sets among the written rows. The code compared documents to guess which sets were written, and took a held version's for writes.

**The fix.** Each version records its `written_sets`, and `control/compiling/kept_settings.py` follows the five rules for rows. A write that changes no member makes no version, and is recorded in the present one.
A controller's write that is overtaken before it serves is taken by the next edit. Members are compared as numbers, since a controller spells them in hexadecimal.

**The test.** `tests/p4runtime/test_value_sets.py`.

**The cost.** An undo no longer takes back a controller's write of a set, as it takes back no other write. A discarded set is stored with a copy of its program.
