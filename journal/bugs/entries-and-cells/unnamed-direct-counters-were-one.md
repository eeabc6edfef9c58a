# Two tables' unnamed direct counters were one counter

**How it showed.** Two tables had `counters = direct_counter(…)` and a row with the same match. Each row read the other's packets, and an insert into one table cleared the other's count.

**Cause.** p4c calls each such counter `counter`, and a cell goes by its counter's name and its row's match.

**Fix.** When a source is loaded, direct counters that share a name become `TABLE.counter`. A lone one keeps its name. p4c itself refuses an unnamed direct meter.
A build of 0.5.0 is split again as outdated, which should give it the new names. That was not run.

**Test.** `tests/p4runtime/test_unnamed_externs.py`, the first.

**Cost.** The shared counts are not carried over. An edit between one unnamed counter and several [renames the counter](unnamed-externs-are-renamed-by-edits.md).

**Found by.** A model that wrote none of the code.
