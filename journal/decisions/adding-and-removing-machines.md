# Adding and removing machines

## The problem

The cluster file fixed the machines for good. A lost one could only be replaced at its own address, and a full cluster could not grow.
None of the losing options was built, so none has figures.

## Where nodes run

| | |
|---|---|
| Retire a domain from the fabric, and add it again. | It needs no new step. But a rack with ports cannot lose its switches, so the operator would plan each wave, and a crash between the two changes leaves a smaller fabric. |
| **Drain, give a new home, and undrain, in waves.** | Chosen. The planner already decides which switches can go together, and neighbours already learn a new device id. |

A rack's hosts send to an address of its machine, and nothing can redirect them. So a rack with ports moves only with `allow_drops`.

## The set of machines

| | |
|---|---|
| Make it part of a rotation, which already swaps the certificates. | Its first step restarts every store member, which never happens while one is dead. That is when a machine is most often removed. It also changes every client's token. |
| Keep the authority's key, and certify with it. | Existing clusters have thrown theirs away. |
| **A numbered layout in the cluster file, and one more authority for each added machine.** | Chosen. Trust only grows, so machines take a file in any order, and the control plane restarts once. |

## A store member that moves

etcd can change a member's address and keep its id. But the old member may be running behind a cut, and both could then vote under that id.
So the new member removes the old id, and joins under another, once both others are seen to hold every write. A peer address is never used twice,
so a machine with an old file cannot remove its successor.

## Checks

`python -m tests.live.machine_changes --together` replaces a machine that has a third of the nodes and of the control plane, under 100 counted packets a second.
It kills one victim at each of six steps. Three cores, shared with other tests:

| killed | time | lost packets | counts given twice |
|---|---|---|---|
| the leader | 74 s | 0 | 0 |
| the old machine | 61 s | 0 | 0 |
| the new machine | 107 s | 0 | 0 |

After the first replacement the traffic's copies had left the moving switches. So the last two rows show that the change ends, and little about loss.

## Details that machines.md leaves out

These hold as of 0.7.0.

### Adding a machine

- Once a machine has run `cluster use`, its racks accept or bar an added or removed machine as a sender within a second.

### Moving switches and racks

- A rack that is a register's standby, or has its last copy, blocks its move or an upgrade until another node has the cells, even if drops are allowed.
- While a rack is moving, an edit that gives it a port waits, or gets 503.
