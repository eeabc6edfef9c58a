# How far `plan`, `drain --dry-run` and `trace` can be believed

A forecast made by a second, simpler model drifts from the system. So each of these runs the real parts on a
draft that is thrown away. Measured on `kestrel` with its 60 tenants, on a shared machine (load 50 to 120).

**`plan`** is admission without the commit, and took 0.3 to 0.7 s. Of five edits, three needed four switches
reprogrammed and two needed none, and the rollouts then used exactly those. Only the time is a formula: a
fixed step, and that step plus `reprogram_ms` for each wave.

| edit | foretold | took |
|---|---|---|
| Entries alone | 0.1 s | 0.20 s, 0.23 s |
| One wave | 1.3 s | 1.59 s, 1.73 s, 1.60 s |

The step began as 0.3 s, which foretold 0.8 s on the small workload for rollouts of 0.33 to 0.49 s. At 0.15 s it
is right there, and a fifth short on a loaded `kestrel`. It knows nothing of other rollouts under way.

**`drain --dry-run`** cannot just ask which switches could go now, because a real drain first rebuilds copies
elsewhere. It places each affected deployment in turn, supposes the new copies loaded, and lets the planner
claim the switches. For 80 switches it took 2.3 and 3.6 s. For `cuts-off-racks` it foretold 67 drained and 13
blocked, and the drain came to 67 and 13, but not the same 67. I take it that where only one of a rack's two
switches can go, the one whose copies move first goes.

**`trace`** follows the stored route entries, and runs the stored segments and banks in the reference
interpreter. Sending a probe would have shown the real switches, but would have changed registers and
counters. 24 of 24 traces gave the workload's expected output, in 0.36 s each. Carried values are packed, coded
and parked in the packet's own fields, so the trace does not decode them: it runs the next segment, and reads
what that has unpacked.
