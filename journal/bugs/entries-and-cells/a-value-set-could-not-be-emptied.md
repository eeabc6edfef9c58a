# A value set could not be emptied

**How it showed.** A Write with no members was answered OK and made a version. The old member was still read, and still
matched.

**Cause.** The empty set was left out of the document, and a set that a document does not name keeps its members.

**Fix.** A set that is emptied stays named, with no members.

**Test.** `tests/p4runtime/test_keeping.py`, `test_a_value_set_can_be_emptied`.

**Cost.** None.

**Found by.** The independent review of writes in 0.3.0.
