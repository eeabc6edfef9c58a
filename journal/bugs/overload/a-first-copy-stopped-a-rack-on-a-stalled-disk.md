# A first copy of a register stopped a rack whose disk had stalled

**Found by** a model that wrote none of the code.

**How it showed.** A machine's disk was frozen for 25 s. Its register's owner was fenced, and flows took the backup. Ten seconds in, the machine's rack stopped too. All its tenants waited, and 24,000 to 47,000 packets were dropped as `no_path`.

**Cause.** The repair made that rack a member of the register. Its log then made its files within the config's turn. `/proc` showed the event loop in `mkdir`.

**Fix.** A node that is about to get a register makes the files on a thread, before the config's turn. The config waits for the disk, and packets do not. The files exist before the first record, as they did, so no write is less safe.

**Test.** `tests/emulator/node/test_stalled_disks.py`. With both fixes, the same fault lost no packet that was sent more than 2 s after it, and the slowest took 8.8 s.

**Cost.** That node takes no config until its disk works, so rollouts through it wait. A node that drops its last copy still removes its files on the event loop.
