# One crash undid writes where no standby had room

**Found by.** A model that wrote none of the code. It read the documents.

**How it showed.** With two programmable switches, the owner was alone while the other was reprogrammed, drained or dead. Its crash lost about a second of shown writes.

**Cause.** Only a switch could be a standby, and the store stood in.

**Fix.** [A rack keeps the cells](../../decisions/two-members-have-each-shown-write.md). That first left three cases: holders that had to share a domain or a machine,
too few route entries on the way to any rack, and racks that were restarting. A rack is now also the standby where it is safer than every switch. An owner that can have no standby is not laid at all.

**Test.** `tests/rollout/test_lone_holders.py` and `tests/rollout/test_two_copies.py`.

**Cost.** While a rack is the standby, a failure of it, its switch or the owner stops the register until a leader acts. That now lasts for good on a fabric whose switches with room share one domain,
where a second switch used to take over with no leader. Flows with no room for any standby are stranded.

**A rack with no port** is the standby if one machine has the switches with room and all of the deployment's racks. Its silence holds up no `live_version`, and its move or
retirement brings new routes. It costs what any rack does as a standby. See `tests/rollout/test_idle_rack_as_standby.py`.

**Still open.** One machine has every switch with room and every rack, or the way to the other racks lacks route entries. The store then stands in for the second holder's machine.
To outlast the machine, a write must be outside it before it is shown. No node there can take it within a switch's limits. If packets waited for the store, they would stop whenever
there is no leader, and stranding them would stop the deployment for good. So the machine's loss cannot be covered without breaking another promise.
Killed processes now lose nothing: see [One snapshot, and a log on each node](../../decisions/one-snapshot-and-a-log.md). Nor does a loss of power, since [gates wait for the disk](../../decisions/gates-that-wait-for-the-disk.md).

Checked by a model that did not write it: **the argument is no proof.** A receipt could come from any process on another machine, over the control network, with no leader. Nobody has built that.
