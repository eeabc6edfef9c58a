# Packets met half a cleared register

**How it showed.** One update cleared 262,144 cells under traffic. Some 70 packets read an old cell after an earlier packet had read a cleared one.

**Cause.** The leader cut a write into orders of 65,536 words, to keep the switch's turns short.

**Fix.** Orders end only between updates. The switch builds the records without a Python loop: setting 262,144 cells takes 17 ms, from 67, and clearing them 19 ms, from 89 (one run each, on a shared machine).

**Cost.** A switch's packets wait for the whole update: 0.3 s for 4,194,304 cells. A register that spans switches is still written one slice at a time.

**Test.** `tests/control/test_register_writes.py`, `test_no_packet_runs_between_the_pages_of_one_write`.

**Found by.** A model that wrote none of the code.
