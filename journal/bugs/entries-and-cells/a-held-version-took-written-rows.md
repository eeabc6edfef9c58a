# A held version took written rows with it

**Seen.** Found by a model that wrote none of the code. Under a pause, a version removed a table with `accept_loss`. The first file was applied again, and the table's written rows were gone.

**Cause.** All rows came from the latest version, although it had never served.

**Fix.** [Stranded writes](../../decisions/inheriting-from-what-serves.md) are merged from the serving version: rows, members, groups, meters' rates and value sets.

**Test.** The tests of held versions in `tests/p4runtime/test_unserved_versions.py` and `tests/p4runtime/test_model.py`.

**Cost.** Such an edit also reads the serving version's file, and copies its entries.
