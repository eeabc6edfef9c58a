# A resume waited behind the writes that waited for it

**Seen.** Suspected by a model that wrote none of the code, and then reproduced. A pause came after a value set's version was acknowledged, while eight of the tenant's Writes wanted it. The tenant's `rollout resume` got no answer.

**Cause.** Those Writes wait for the resume, and held all eight of the tenant's turns to write. A resume needed one too.

**Fix.** A resume takes its turn among the reads. If the Writes gave their turns up instead, a tenant could park 1,024 requests of 64 MiB in the leader.

**Test.** `test_a_tenant_can_resume_although…` in `tests/p4runtime/test_settings_beside_edits.py`.

**Cost.** None. The tenant's other writes and edits still wait for the resume, or for those calls to end.
