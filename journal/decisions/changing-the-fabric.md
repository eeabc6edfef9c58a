# Changing the fabric while it carries traffic

The fabric could only grow, and only on one machine. The supervisor wrote a new blueprint, sent the rewired nodes a
signal to read it, and restarted the whole control plane. Nothing was stored, nothing was drained, and with a cluster
file it was refused. The commit "fabric: plan, apply and drain links; upgrade a running machine" replaced that.

## Where the fabric lives

Everything in the leader is built from one `Network`: its indexes, its caches, the workers' copies, the list of nodes that
must be heard from. Only the second of these designs was built.

| design | why, or why not |
|---|---|
| Swap the network inside a running reconciler | No gap in the API. But every cache and every procedure that is under way could mix two fabrics, in code that runs once a month. |
| **Store it, and end the term when it changes** | A change of leader is the best tested path that there is. It costs two gaps in the API for each change. |

The gaps are longer than I had guessed: 4 to 6 s on `kestrel`, not one. Traffic does not notice. If fabrics ever change as often
as programs do, this is the choice to revisit.

Nodes had been told by a signal, to read a file. For a new budget all 1,620 would have had to parse the whole fabric, and nothing
would have said when they had. Now a controller tells each node its own few links before it writes anything else. A node that
starts from an old file is thereby put right too.

## The fabric in between

A reconciler that drains a switch needs that switch in its fabric, so there is a third fabric on the way: every part of both,
the new speeds, and for each changing switch the lesser of each limit. What fits that runs on either hardware, so the restarts
need no further term. A drained link is a link of the planner's fabric that no view of the network has. That one line in
`Network.without` made the placer, the router and the rehearsal all right about it, where treating it as a hold-down would
have told only the router. All routes are laid again after each change, which is simpler than working out whose need it.

## What trying found

A refusal is worked out by the real placer, gate and rehearsal, on a copy of the state. The simulator's operator makes random
changes, drains links and upgrades (`--refits`), and its machines kill or cut whatever they are told that they may. It and the
live tests found these:

- **A slowed link that only a detour used.** No placement was on it, and new routes are allowed to be as bad as the old, so the
  change ended with 4.19 Mbit/s on a link that had less. A change now waits for the routes' load too.
- **A switch that only handed registers over** stays in the new generation for good, closed. Both the restart and the
  retirement waited for that generation to go, for ever.
- **A change that retires a plane and gives every switch a new model** passed, and then stuck: the aggregation switches that
  were left could not be drained. Cut switches must be those of the fabric afterwards.
- **Undoing a shrink** swapped the two fabrics, so the machines were told of a small model that no switch had ever had. One that
  then restarted could not hold its segments. The way back now starts from the models that the switches really have.
- **A switch shrank in the middle of two rollouts.** Each tenant's next version fitted, and so did each copy that still served, but
  not all of them together. A restart now waits until they do.
- **Going back to a smaller model was refused** although the program had run on it before. A better split had used the room
  meanwhile. The trial now splits again, as the real move does.

## On four machines

`kestrel` with 60 tenants at 60,000 packets a second, on four virtual machines of 8 cores, by
`benchmarks.control.fabric_changes`. One run. Of 10.2 million packets none was lost or wrong, and no register slipped.

| change | tried in | deployments moved | in all | longest gap in the API |
|---|---|---|---|---|
| add 8 switches and a rack | 4.4 s | 0 | 23 s | 6.1 s |
| retire the 8 busiest inner switches | 5.7 s | 23 | 33 s | 6.1 s |
| slow the 8 fullest links to half their load, and raise the MTU | 4.2 s | 2 | 22 s | 5.7 s |
| a larger model for 64 switches | 4.7 s | 0 | 40 s | 5.5 s |
| drain the 8 fullest links | | | 15 s | 3.8 s |

## What is left

Of the last 600 simulated runs (seeds 3000 to 3599), two did not come to rest in time, and none broke another promise. In 3444 a change
is blocked, and so is its undo, since a deployment has moved onto a link that the change made faster. A first version waits behind it.
In 3047 a blocked change was undone only shortly before the time ran out. To allow a third fabric during a change would end the first.

## Details that changing-the-fabric.md leaves out

These hold as of 0.7.0.

### Plan and apply

`plan` tries the change with the real placer. `apply` does the same, and **refuses** with the reasons if a deployment would break. Nothing changes then, and it exits with 3.
A deployment breaks if it would have no room or no path, would pass the new budget or MTU, or cannot do without a switch that must restart. That last is tried for the 100 such switches that are needed most.

A change, a move of nodes or an upgrade that stands still for as long as [a drain may take](../../docs/reference/promises.md#when-a-drain-is-blocked) is shown as blocked too, with what it waits for.

### Limits

- An undo is tried like any change. If deployments have meanwhile taken up what the change added, it can be blocked both ways.
  Apply a fabric that has what they need from both. Once switches have begun to restart, one of them must shrink or go instead.

## Details that architecture.md leaves out

These hold as of 0.7.0.

### Stops, and changes of the fabric

A [planned stop](../../docs/operating/running.md#a-planned-stop) commits an empty generation, so racks let nothing in. Once the old routes have closed, the registers and counts are stored (`model/run_states.py`).

A reconciler has one fabric for all its life, so a [change of the fabric](../../docs/operating/changing-the-fabric.md) begins a new term of the leader. That term has both the old and the new nodes, and moves everything off what is to go.
A further term has the new fabric alone (`hardware/changes.py`).
