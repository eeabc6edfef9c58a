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

## The rules in detail

An endpoint that has restarted, or wakes from a pause, reads its sockets before it hears of its ports. So it keeps up to 128 MB of datagrams
on unknown VNIs: all until its first config, for 20 s those whose VNI the config names, and others for 2 s, while it has under 16 MB. They enter when their
port opens, and what is beyond 3 s of its demand is excess. Those that expire or find no room are the tenant's `no_path` if a config or a later invitation names their VNI, and otherwise `unknown_vni`.
After a crash it takes its ports' sockets and the rules for senders from a note that it had posted with its supervisor.
If a VNI's rule for senders has changed since they came, they are counted and never enter.
Those that are there before their port is even committed were sent to nobody, and are `unknown_vni`.

A VNI changes hands only at a rack that has confirmed its release, or whose supervisor has reported it dead. An edit that asks for it sooner waits 10 s, and is then answered with 503.
The operator's word that a machine is off confirms nothing. Only a restore gives a VNI back without asking, and the port is not live until its rack has heard.

A deployment gets no datagram that came while its VNI was another's. The leader stores who last had each VNI at each rack, and a new owner makes a **transfer**.
Configs and invitations repeat it until the rack confirms it. The rack then empties its sockets, and counts all that has come on the VNI as `unknown_vni`,
since it may be either owner's. The version is not live while a silent rack has yet to hear. A VNI's first owner at a rack gets all that a silent rack has kept.

## Details that forwarding.md leaves out

These hold as of 0.7.0.

### Strays

- An endpoint that has restarted reads its sockets before it hears of its ports. So it keeps up to 128 MB of datagrams on unknown VNIs, which enter when their port opens.
  Once it has a config, it keeps them for 20 s if the config names their VNI, and otherwise for 2 s (`strays.py`).
