# Planned work spent the backup although the fabric had room

**How it showed.** One failure then cost packets in three ways. An edit went in place beside two idle switches: about 360 packets. A drain took a bystander's last spare: 2,900 packets in 30 s. A ride left no further way, and with no leader 15,000 to 18,000 were dropped.

**Cause.** Each had been chosen for speed, and the guarantee was reworded to fit.

**Fix.** See [one set of rules](../../decisions/one-set-of-rules-for-backups.md).

**Test.** `tests/rollout/test_redundancy.py`, `test_cornered_segments.py` and `test_failures_on_backups.py`.

**Cost.** More generations, and slower drains of a full fabric. The decision has the figures.

**Found by.** A model that wrote none of the code, on real clusters of 0.7.0.
