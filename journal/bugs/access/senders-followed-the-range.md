# Narrowing a tenant's VNIs opened its ports to strangers

**How it showed.** A tenant with `senders` lost the VNI of a live port, and anyone could then send into it. Once another
tenant had that VNI, only that one's senders could.

**Found by.** A check of the operator's tools.

**Cause.** Endpoints choose a VNI's senders by the tenants' ranges, and a change of ranges leaves deployments alone.

**Fix.** A change of tenants that would leave a tenant's port under other senders than its own gets 412, and names the
port. Rules for single ports lost: they could outgrow the kernel's filter, which must hold all rules.

**Test.** `tests/api/test_tenants.py`.

**Cost.** The operator must first move such a port, or delete its deployment. Where no `senders` are involved, nothing
changes.
