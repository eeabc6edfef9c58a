# A tenant that cancelled its calls took every solver

**Seen.** Found by a check of the controllers' interfaces. After six slow `VERIFY`s with short deadlines, a neighbour's edit took up to 13
s.

**Cause.** A job goes on when its caller gives up, but the tenant's share was given back at once.

**Fix.** The share is held until the job ends.

**Test.** `test_a_job_keeps_its_tenants_share_though_its_caller_gives_up` in `tests/control/test_workers.py`.

**Cost.** None.
