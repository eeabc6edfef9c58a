# A silent rack stopped all writes on stock switches

**Found by** a model that wrote none of the code, on a running cluster. 0.7.0 has it too.

**How it showed.** One of three racks was paused. A table of 64 rows took 11 writes of 32 rows, and the next got 503. In another run every write failed for the two minutes of the pause. Emulated switches took all 40.

**Cause.** A stock switch has little room for replaced rows, and forgets them once no packet can need them. Three rules each took a silent rack for such a packet:

- Its closed routes stay for its counts, and counted as open.
- New routes were not asked for while a node reported any trouble, which a silent neighbour is.
- Routes that resume packets counted as having old ones, even if those only await their delivery.

**Fix.** Only a packet with a segment still to run needs old rows. No route passes through a rack, so a rack has none. Mending only the first rule changed nothing in the simulator.

**Test.** `test_a_silent_rack_keeps_no_old_rows_on_the_switches` in `tests/writes/test_small_switches.py`.

**Cost.** A large history now causes new routes beside a silent rack too, as it does without one.
