# A move or an upgrade ended a standby that nothing had relieved

**Found by** a model, by reading. It was then shown in the simulator, and not on real processes.

**Seen.** A rack was the standby, and was the deployment's only rack, or all its racks moved in one wave. The owner crashed as the rack ended, and the register began again from zero.

**Cause.** A standby was held back only while another rack with a port could relieve it.

**Fix.** `departures.py` lets no rack go while current or pending routes name it as the standby of a tenant's register. A rack with no port can relieve it, and so can a switch of the owner's domain.
Of several racks that are about to end, one goes last. If nothing can relieve it, flows go on, and the operation is blocked with the reason.

**Test.** The last four tests of `tests/rollout/test_rack_standbys.py`. Five of their eight cases failed before.

**Cost.** A move of all of a deployment's racks can take two waves. One rack beside one switch with SRAM cannot be moved or upgraded while it is a standby.
While a switch of the owner's domain or machine has relieved the rack, the crash of that whole group [loses about a second of writes](one-crash-undid-writes-where-no-standby-had-room.md).
