# The operator brought a tenant back on another tenant's VNIs

**Found** in 0.7.0, on a real cluster, by a model that wrote none of the code.

**Seen.** acme's VNIs had gone to beta. After the operator's `undelete` or `restore --only`, packets on beta's VNI reached acme's address.

**Cause.** Rights were checked for the caller, and the operator has all.

**Fix.** [One commit, from the deployment's own records](../../decisions/bringing-a-deployment-back.md). The edit is made with the rights and quotas of the tenant that owns the name, and they are checked again at the commit. A removed tenant's deployment may not take a VNI that another tenant has now.

**Tests.** `tests/api/test_history.py`: `test_what_the_operator_brings_back_must_be_within_its_tenants_rights`.
