# Open: a running neighbour is fenced once its link has passed nothing for 7.2 s

**Seen.** It is what was left when the fence time was raised for full networks and starved machines. The packets on that link are counted as `switch_failure`, although no switch has failed.

**Cause.** A neighbour that waits for a core is spared while its machine's process probe says so. If the probe is silent too, only the far kernel answers. A machine whose processes all hang answers the same.

**Fix.** None tried. Any bound fences some neighbour that was only slow, and with no bound a hung machine keeps packets from their backups for good.

**Test.** `test_a_neighbour_is_not_fenced_while_its_whole_machine_only_lacks_cores` in `tests/emulator/node/test_traffic.py` is expected to fail.

**Cost.** None.
