# Whose a kept datagram is

**The problem.** A rack keeps datagrams for ports that it has yet to hear of, and a datagram names only its VNI.
If the VNI changed hands meanwhile, [one tenant's packets entered another's deployment](../bugs/buffering/a-vnis-next-owner-got-the-last-ones-packets.md).

| option | outcome |
|---|---|
| The rack remembers the last owner until it has been quiet for 2 s. | This was the bug. |
| The rack remembers for ever, and keeps that with its supervisor. | Not built. It misses an owner that came and went during a silence, and the note is lost with the machine. |
| The rack lets in only what came after it heard of the port. | Not built. Safe, but a restarted or paused rack would drop a live version's packets on VNIs that nobody else has had. |
| Compare each datagram's time with the time of the change. | Not built. It needs two machines' clocks to agree. |
| The leader stores owners, and repeats each transfer until the rack confirms it. | Chosen. It needs no clock, and nothing that the rack must remember. |

A transfer is recorded when a version is acknowledged, and again when routes are laid, which covers old stores and backups with no migration.
Transfers take serial numbers, so one number in a rack's report confirms them all.

**What it leaves.** A VNI's first owner may get what was sent to a silent rack before the deployment existed. Owners that had left before the upgrade to 0.6.0 are unknown.
A rack that is cut off still has the last owner's port open, and takes the new owner's packets for the last one's until it hears.

**Why 0.6.0 left the cut-off rack open.** The new owner is live at such a rack only if the operator has declared it off, wrongly. The rack has heard nothing since the cut, so it
cannot tell that case from one in which the VNI is still the last owner's.

| option | why not |
|---|---|
| The rack closes its ports after a minute with no leader. | Traffic must flow for as long as the control plane is down. |
| The rack holds its packets from the healing until its first config. | With no leader, a rack that returns must carry traffic at once. |
| The VNI is not free until the rack has heard. | A machine that is dead for good would keep its VNIs for good, which declaring it off is there to prevent. |

**Afterwards: the VNI is not free at that rack until the rack has heard.** The objection in the last row was wrong. The wait need cover only that VNI at that rack, where a dead machine serves nobody.
The tenant takes another VNI there, or the same VNI elsewhere. Nothing new is stored, since the last user's closed generation already stays until each of its racks has reported.
Refusing every transfer at a silent rack would be simpler still. It was not built, since it turns down edits that are safe: the rack may have released the VNI long before it fell silent.
