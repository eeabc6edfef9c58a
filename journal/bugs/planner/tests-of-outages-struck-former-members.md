# Tests of outages struck a register's former members

**How it showed.** Three tests kill a register's member, or a relay of its streams, during a planned outage. They chose the victim before the outage began. With the owner out, none of the three relays that they killed in turn still relayed the writes, and the new arbiter was never killed.

**Cause.** They were written for rides, which kept members and streams. A detour replaces both.

**Fix.** They choose from the routes that are in force, and pass. Two tests of displaced spares again run without `allow_drops` too. The simulator counts only the strikes that meet a detour. A grant's limit, raised from 1 s to 2 s for the detours, is the 1.1 s that it takes.

**Test.** `tests/rollout/test_bystanders_registers.py`, `test_cornered_segments.py`, `test_crowding.py`, and `tests/simulator/test_detours.py`.

**Found by.** A model that wrote none of the code, in a review of the changed tests.
