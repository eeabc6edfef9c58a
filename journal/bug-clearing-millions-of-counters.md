# Open: clearing millions of counters is one step of the leader

**How it shows.** One Write that cleared 524,288 cells which had counted silenced the leader for 0.6 s. That grows with the
cells, so some three million would have it replaced. A tenant needs six switches' worth of counters for that, and their copies.

**Who found it.** A review of the fixes for secrets, tokens and costly requests.

**Cause.** A deployment's counts are one record in the store. A clear works out every cell's correction in one decision, and any
change encodes the whole record.

**What was tried.** [All else is now paced](bug-many-counters-silenced-the-leader.md), which brought it down from 1.9 s. A clear in
several commits would encode the record each time, and a repeat after a crash could clear some cells twice. It needs counts that
are stored in pages, as registers are, and that was not done.

**Test.** `tests/control/test_many_counters.py`, where it is expected to fail.
