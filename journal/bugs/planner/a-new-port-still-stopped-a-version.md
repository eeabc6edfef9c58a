# A new port at a rack with no path still stopped a version

**Found by.** A model that wrote none of the code.

**How it showed.** A version served nowhere if its new port's rack had one switch drained and the other dead. Nor did it if that rack was paused, and the edit also removed an unrelated port.

**Cause.** Only switches that were down counted as lost. Any removed port number was taken for a renumbering.

**Fix.** A switch that is granted for maintenance counts too. A port may be renumbered only if a removed one has its rack or its VNI.

**Test.** `tests/rollout/test_ports_at_down_racks.py`.

**Cost.** None.
