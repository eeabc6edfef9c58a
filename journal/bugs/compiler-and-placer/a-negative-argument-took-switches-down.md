# A negative argument took switches down

**How it showed.** `default_action = judge(-5)` was acknowledged. Its hosts raised `OverflowError` on every load, for all their tenants.

**Cause.** The engine laid arguments out as unsigned, and no bank was tried before the acknowledgement.

**Fix.** A parameter to which the program gives a negative argument has a sign bit in its rows. Arguments from entries stay unsigned, as on
`simple_switch`. An argument that is too wide is turned down on reading. Every new bank is loaded before the acknowledgement.

**Test.** `tests/split/test_written_segments.py`, `tests/control/test_builds.py`. The fuzzers now draw negative defaults.

**Cost.** An edit loads its changed banks in the orchestrator too.

**Found by.** The independent review of the splitter in 0.3.0.
