# A meter whose buckets were spread over switches never marked a packet yellow

**Seen.** Of 150 packets, 100 were green and none was yellow, where 10 and 90 were due.

**Cause.** The splitter took the first statement of the action `measure` for the reading of the clock. Sharding had moved the body elsewhere, and left statements that save the arguments. So the committed burst became the clock, and the real reading was carried from another switch.

**Fix.** The reading is found by its field, and put into whichever action reads the buckets. That also covers a sharded table of rates. The compiler's version is 3. The migration spares the other stored splits, so that an upgrade does not reprogram the whole fabric.

**Test.** `test_a_sharded_meter_has_three_colours_and_reads_the_clock_of_its_buckets_switch` in `tests/shards/test_splitting.py`, and `tests/cluster/test_splits_of_schema_5.py`.

**Cost.** Such a deployment is split again after the upgrade, even if that adds bytes.

**Found by.** A model that wrote none of the code.
