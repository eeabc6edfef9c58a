# On several machines, a meter limited nothing if its program read the timestamp

**Seen.** A check of the clients gave two machines different clocks, and a program that read the timestamp in its first segment and ran a
meter in a later one. All 500 packets were green, where 51 were allowed.

**Cause.** The buckets used the program's own timestamp, which is read once and carried. So they met the clocks of all copies of the first
segment in turn, and each step forward refilled them.

**Fix.** A meter reads the clock of the switch that runs it. The splitter is shown a random number in its place, which it neither moves nor
carries, and each segment's parser then notes its own time of arrival (`p4/metering/clocks.py`).

**Test.** `test_a_meter_uses_its_own_switchs_clock_and_not_the_timestamp_of_an_earlier_segment` in `tests/p4/test_meters.py`.

**Cost.** None on the wire, where the timestamp no longer crosses for a meter's sake. A meter in egress goes by the time of arrival at its
switch too.
