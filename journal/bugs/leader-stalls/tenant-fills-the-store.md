# One tenant could fill etcd for good

**Seen.** With sizes divided by 64, a tenant's 150th version raised etcd's alarm. The operator's drain and a deletion then
got 503, and after a restart nobody led.

**Cause.** Nothing bounded stored bytes, and nothing lifted the alarm.

**Fix.** The leader measures the store each second. Tenants may add versions and entries up to half of it, and the operator
up to three quarters. One tenant's versions may have an eighth (`control/store_room.py`). Whoever meets the alarm compacts,
defragments and lifts it. It was not run at full size.

**Test.** `tests/control/test_store_room.py`, and `test_an_etcd_that_has_reached_its_quota…` in
`tests/store/test_full_disk.py`.

**Cost.** New limits: 1 GiB for a tenant and 4 GiB for all, on Tasuki's own etcd. A member that is being defragmented answers
nothing meanwhile.

**Found by.** The independent review of what tenants use in 0.3.0.
