# A reconnection restarted idle timers

**How it showed.** A controller that reconnected every 6 s never heard of rows with a time-out of 10 s.

**Cause.** The rows' times were forgotten with the deployment's last call.

**Fix.** They belong to the leader, until the deployment is deleted. Hits are counts, so a gap in the sweeps hides none. `time_since_last_hit` is 0 for a row that has not been read since a gap. It used to grow while only a backup was connected.

**Cost.** The leader keeps its watch of a table after the controllers have left.

**Test.** `tests/p4runtime/test_slow_controllers.py`, `test_a_row_keeps_its_idle_time_while_no_controller_is_connected`.

**Found by.** A model that wrote none of the code.
