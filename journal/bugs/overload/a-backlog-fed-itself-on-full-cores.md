# On full cores, a backlog fed itself

**How it showed.** A comparison with 0.3.0 found it, after the fixes for waiting packets, slow programs and late machine code. `benchmarks.packets.line_rate`
ran 400,000 packets a second on three cores, with nine edits and a drain. 0.3.0 lost none, and the fixed code 3.7 million, as `fabric_overload`.
Its slowest edit took 21 s, and not 7.

**Cause.** Three things made a node dearer just when it had fallen behind.

- Whatever waited for a link or in a hold was cut into pieces of 16 KB, with several copies of each byte. Python's work goes by the piece.
- A segment was deferred after 25 ms of one turn, however fast it was. A switch that is behind on many links reads that much in a turn. Its packets then
  all went through a hold, and it rested between turns for as long as it had *waited for a core*.
- A new version waited for a compiler at the lowest priority, for up to 20 s, with switches out of service or running bytecode meanwhile.

**Fix.** A piece is a millisecond of its link, from 16 to 256 KB, and is copied once. Only a segment that takes more than its bytes earn, or 100 ms, is deferred, and rests
go by processor time. Once deferred, it stays so for the turn: in the native loop a last quick packet could lower its debt, and let later ones overtake.
A compiler has its loader's priority, and their number goes by the cores that the cluster may use.

**Result.** Runs on full cores vary too much to compare one after the other, so each ran beside 0.3.0 on the same four cores, at 360,000 packets a second with four edits.
Before, it lost 1.09 million where 0.3.0 lost 0.50. Afterwards it lost 0 and 1.11 million, where 0.3.0 lost 0 and 1.29. How much each cause added was not measured.
The first case, rerun in turn with 0.3.0 on a busy machine, lost 0 and 0.67 million, and 0.3.0 lost 1.49 million between those two runs.

**Test.** `tests/forwarding/test_deferring.py`, for the first two.

**Cost.** A deployment's turn on a fast link lasts up to 1 ms. A segment that is quick for its bytes may delay its neighbours by 100 ms, and not 25. Compilers take more from busy switches, for a shorter time.
