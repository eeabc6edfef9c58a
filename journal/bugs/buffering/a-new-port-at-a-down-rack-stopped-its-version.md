# A new port at a rack that was down stopped its version

**Seen.** The version was acknowledged, and served nowhere until the rack returned.

**Cause.** A flip may strand no flow, and pairs of ports that had never existed counted as newly stranded.

**Fix.** `harms.new_pairs_at_lost_racks` names those pairs, and both checks of a flip excuse them. An edit that also removes or renumbers a port needs proof that the rack is gone or severed,
since a new pair may then be an old flow. A rack that is paused beside living switches is not probed, so such an edit still waits for it.

**Test.** `tests/rollout/test_ports_at_down_racks.py`.

**Cost.** Packets for the new port have no path until its rack returns.

**Found by.** A model that wrote none of the code.
