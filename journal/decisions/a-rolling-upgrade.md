# A rolling upgrade

Restarting three machines in turn lost 1,349 of 12,000 packets, since to restart a supervisor was to kill all its switches.

## The unit is a switch, and not a machine

The obvious design drains a whole machine and restarts `tasuki up`. I did not build it. It needs room for a third of all copies
on the other machines, cannot work on one machine or where one has a whole plane, and keeps that machine's racks dark throughout.

Instead the supervisor `exec`s the new version and keeps the pipes to its old fork server. It starts a second fork server for all
new children. Each old process is then *outdated*, and the leader says when it may restart. A switch is drained as for a
reprogramming, so its copies stay put, and only those that cannot be drained so are put under maintenance. A change of model is the
same thing, and so, later, was a new certificate. An order names a boot, which makes it harmless when late or repeated.

The command is run by the new version, on each machine. An API call that named a program to run would have made the operator's
token a login to every machine.

An upgrade and a change of the fabric once waited for each other for good. The change retired one switch of a rack, so the upgrade
could not drain the other, and put it under maintenance. Placements then kept off both, and so stayed on the one that was to go.
The change now goes first.

## Racks

A rack cannot be drained. At first it was just killed, and everything sent *to* it in that half second was lost too.

| tried | outcome |
|---|---|
| Shut the sending half of its links, and read to the end | Given up: the datapath discards what is unread at a hang-up, on purpose, since it may be stale. |
| Say goodbye on each link, and read to the answer | Still 58 packets lost, as `no_path`. The repair took the rack for silent, and silent racks' packets are dropped. |
| **That, and no new routes while it is due back** | None lost. Its switches buffer them, and the next generation picks them up. |

What its own hosts send meanwhile is still lost. To keep that, the VXLAN socket would have to outlive the process, and not be read
until every port had its routes again.

## On four machines

`kestrel` with 60 tenants at 60,000 packets a second, on four virtual machines of 8 cores, all told to upgrade at once. They
took 71, 101, 76 and 37 s for about 400 processes each. Traffic ran for the first two turns and part of the third. No packet was wrong, no
register was lost, and no flow was left without a path.

But 106,497 of 13.2 million packets were lost, which is 3.3 s of what those two machines' hosts sent. All 112 racks of a machine had
restarted together, and every deployment then needed new routes at once. So racks that are in use now go four at a time.

That has been measured only on `medium`, on one machine with a load average of 300 and more. The upgrade took 83 s, and cost 1.0 s of
what the hosts sent. Edits that were made meanwhile took 2 to 15 s, and one before it 1.4 s. I take it that they waited for the waves
of switches, and did not look further.
