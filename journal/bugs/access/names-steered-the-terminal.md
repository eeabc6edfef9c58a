# Tenants' names reached the operator's terminal raw

**How it showed.** A table's name with an OSC 52 sequence was printed by two error messages and by `graph`.

**Cause.** Only tables and lines of answers were filtered.

**Fix.** Errors, progress, plain answers, graphs and `rollout show` on a terminal are filtered too. JSON escapes the
control characters that it could leave raw.

**Test.** `tests/api/test_terminal.py`.

**Cost.** None that was measured.

**Found by.** The independent review of security in 0.3.0.
