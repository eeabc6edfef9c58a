# Held-up packet-ins looked like a burst

**How it showed.** At a steady 1,800 packet-ins a second, a pause of one switch for 3 s lost 700 to 970 as `cpu_over_rate`.

**Cause.** The rack metered by the time of arrival, and what the fabric had held came at once. Only a planned restart had an allowance.

**Fix.** A flow within a rate r and a burst b, delayed by up to d, is within r and b + r × d, and no smaller bucket admits all such flows. So the bucket always has the 20 s that a restart had, and that special case is gone. A time of entry in each packet would be exact, and costs header bytes. Credit by the recent rate fails for a flow that begins during the pause.

**Cost.** After 20 quiet seconds a real burst of 41,024 is admitted too. The queue's 16 MB still bound it, and the lasting rate is the same.

**Test.** `tests/emulator/node/test_cpu_ports.py`, `test_packet_ins_at_the_rate_are_all_admitted_however_the_fabric_has_held_them_up`. It replaces the test of the restart's allowance.

**Found by.** A model that wrote none of the code.
