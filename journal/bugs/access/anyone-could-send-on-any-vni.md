# Off loopback, whoever reached an endpoint could send on any VNI

**Found by** a model that wrote none of the code.

**How it showed.** With `--vxlan-host`, or on several machines, a datagram from any address entered the deployment of its VNI, unless the tenant had `senders`.
The operator's own deployments were open too.

**Cause.** VXLAN has no authentication, and the sockets' filter ended in "keep".

**Fix.** The filter ends in the cluster's default senders: the `--deliver-to` networks, the machines and loopback. An endpoint has them from its
blueprint, so they hold from its first datagram, before any leader has spoken. A stranger's datagrams are also steered away from the tenants' sockets.

**What was weighed.**

| default | why not |
|---|---|
| Refuse a tenant without `senders`. | The API promises that they are optional. It does nothing for tenants that exist, or for the operator's VNIs. |
| Nobody but the machines. | An upgrade would cut off every real host of every such tenant. |
| The hosts that the tenant's ports deliver to. | It cuts off hosts that only send. The list has no bound, and the kernel's filter has. Ports with different senders cannot take trains. |

**The rest of the fix.** Hosts inside the `--deliver-to` networks could still send on each other's VNIs. Only `senders` says whose a host is, so from the second tenant on the default is the machines and loopback alone.
The endpoints enforce that, since a check in the API would miss a restore, an upgrade and a later `--deliver-to`. Adding the second tenant is refused while it would shut a deployed port's hosts out.
One flag closes all VNIs that have no rule: a rule for each tenant would outgrow the kernel's filter. The operator's own VNIs are closed too.

**Test.** `tests/live/test_default_senders.py`, and `test_a_vni_without_senders…` in `tests/emulator/node/test_hosts.py`.

**Cost.** A host that only sends, from outside those networks, needs `senders`. Each datagram passes about twenty more BPF instructions, which was not measured.
At first it also [turned away some of the cluster's own machines](the-clusters-own-machines-could-not-send.md).
