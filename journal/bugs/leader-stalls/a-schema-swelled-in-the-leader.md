# A program's names swelled in the leader

**How it showed.** A program of 4 MB, whose 60 tables shared an action with 4,000 long parameter names, took the leader to
1.1 GB.

**Found by.** A review of the fixes for secrets, tokens and costly requests.

**Cause.** A catalog repeats an action's names for each table, and its name for each const entry. Neither was bounded.

**Fix.** Both are, when the version is compiled.

**Test.** `tests/writes/test_swelling.py`.

**Cost.** The names may take 32 MiB, with 64 bytes more for each. That is about 400,000 of ordinary length.
