# A standby that keeps only the cells

## The problem

With two copies, reprogramming the standby's switch left the owner alone, even when another tenant's edit was the cause. Killing the owner in those
seconds undid counts that packets had shown. Drains, garbage collection, upgrades and a flip before the second copy had loaded did the same.

## The options

| option | why not |
|---|---|
| Load a third copy first | It needs a reprogramming of its own, which may take yet another register's standby. It needs a whole segment's room, and would double every wave. |
| Block the change | Then two switches with stages could never be upgraded. |
| Store the cells faster | The gate would have to wait for the store, or writes would still be lost. |
| **A standby that keeps only the cells** | Chosen. It needs no tables, so no reprogramming. |

Only the last was built. The router adds one whenever an owner has no other usable copy, so every kind of change gets it from the one place that lays routes, and so do repairs.

## What it may take

- **SRAM.** The cells are charged against what the switch reports free, less other such cells. They reserve nothing, since a switch is drained before its pipeline changes. A switch with
  no stages has no SRAM, and cannot serve. The planner does this accounting: the emulated switch does not check it.
- **Links.** Its writes are routed last, on what all other loads leave, and are reserved as a backup's are. Counting them as load would have voided the rehearsed schedule, which
  proves that rollouts finish and knows nothing of such a standby.
- **Route entries.** Bypasses are given up first, and then the standby.

If no switch can keep the cells, a claim waits while other switches are away, and is made singly. At rest it goes ahead, and the store stands in as it does for `copies: 1`.

## A wrong guess

I first used it only where a second copy was missing. A seed of the simulator then lost a register with two copies, both on the machine that had every rack. No flow could have outlasted that machine,
so no warning named it, but the cells could have. Now a cells-only standby elsewhere is preferred to a copy that shares the owner's machine or domain. The price is that such a deployment
needs a leader to get past its owner's crash.

## Entries for hand-overs

A hand-over's entries stay until the next generation, and nothing reserved them. On four switches of 8 entries each, a drain of the standby was blocked and the next edit never went live.
A placement now counts the hand-overs of its own flip, and at least one for each holder. That deployment now needs 10 entries, and is refused with 8 or 9, although 9 happened to be enough. Hand-overs also
keep off full switches. A switch that only relays one has no reservation.

Laying the routes again once a hand-over has ended would need fewer entries, at the cost of a second generation for each flip. That was not built.

## Details that placement.md leaves out

These hold as of 0.7.0.

### Single failures

- While a register's other copy is being drained or reprogrammed, a **cells-only standby** takes its place. That is any switch with enough free SRAM, or else a rack. It keeps the cells and votes, but runs no packets, so it needs no reprogramming.
  If the owner then fails, no write is lost, but flows wait for a leader. If no second node can keep the cells, the register's flows stop until one can, and `single_failure` says so.
