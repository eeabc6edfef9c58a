# A batch that set a whole counter again and again hung the leader

**How it showed.** 100,000 updates of all 65,536 cells silenced it for the 40 s that it was watched.

**Cause.** Each update was expanded to its cells, in one step.

**Fix.** An update that a later one overwrites whole is left out, and the cells of the rest are bounded. So are the
cells that a deployment sets in counters which no table uses, since only the leader would keep them.

**Test.** `tests/p4runtime/test_costly_requests.py`.

**Cost.** A batch may set 262,144 cells of counters. Unused counters may have 65,536 set.

**Found by.** The independent review of security in 0.3.0.
