# A register write that had timed out was made again

**Seen.** Found by a model that wrote none of the code. A keyed Write of one cell outlasted its deadline, and was made. Its repeat after 65 s overwrote a later value.

**Cause.** The cancellation was raised after the cell was written, and before the receipt was stored. The register's owner remembers a write for 50 s.

**Fix.** A batch that runs on past its cancellation stores its receipt. A repeat with no final receipt sets no register once its age is over 40 s.
A second tester broke that with a planned stop, since stored cells bring no memory of writes. So the age may not reach back into a stop either.

**Test.** Two tests of `write_cells` in `tests/p4runtime/test_side_by_side.py`.

**Cost.** Such an old repeat is `UNAVAILABLE` even if it was never made. One that gives no age, after a leader's death or an `UNAVAILABLE`, is still protected for only 50 s.
