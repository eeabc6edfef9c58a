# Dead links were forgotten

**How it showed.** A leaf lost its eight uplinks beside a healthy twin. Nothing arrived, nothing was counted, and no edit went
live.

**Cause.** A hold-down expired after 0.5 or 5 s. Each new generation tried another dead link, and was void.

**Fix.** A link stays in hold-down until both ends have had a `Ping` answered (`rollout/links.py`). A switch with two dead links
probes all of its own. Packets that wait for a dead link are swept like those that wait for a silent switch.

**Test.** The first three in `tests/rollout/test_dead_links.py`, and `tests/simulator/test_lasting.py`.

**Cost.** The ends of a dead link dial each other for as long as it is dead. Two new messages between nodes, and a new field in
configs and in reports.

**Found by.** The independent review of forwarding in 0.3.0.
