# An undo took back a Write whose version was overtaken

**Seen.** Found by a model that wrote none of the code. An edit overtook the version that a write to a value set had made. The undo of that edit also lost the set's members.

**Cause.** A plain undo had been changed to skip versions that never served. The Write had been answered, since the edit had carried it into service.

**Fix.** A version that a Write made is never skipped.

**Test.** `tests/p4runtime/test_specification.py`.
