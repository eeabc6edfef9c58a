# The age of counts comes from the reports that they came from

## The problem

On too few cores, 6 of 33 readings of drops were over 5 s behind, and 3 of those did not say so. `stale_counts_s` was the largest of several delays *as they stood at the request*,
and the counts were from an earlier save. So each kind of good news had a patch to keep it from passing old counts for fresh: a record of each node's last gap, and a cache that guessed when to sum again.

An earlier try to date counts by the last sweep "changed nothing that the simulator could show". The missing scenario was a step that waits for a worker *after* the first sweep. Sweeps then stop,
and counts are still saved every second. With that, the earlier code shows drops that are 14 s late as fresh, in 4 of 8 timings.

## Options

| option | for | against | |
|---|---|---|---|
| One more cause in the maximum | Small | Delays in series still do not add up | not built |
| Nodes stamp reports and buffered packets | Also sees a report that waits in a socket | Clocks of several machines, and a stamp that survives a move between buffers | not built |
| Work every age out at each step | Simple | A walk of all deployments in steps that look at few | not built |
| **Keep the reports with the stored counts, and work an age out when it is shown** | Right by construction. The gaps and the guessing cache go. | Holds one more snapshot | chosen |

The age is always shown. A reader needs no threshold of ours, and null says that it is unknown.

## What failed on the way

`tests/rollout/test_ages_of_counts.py` holds each status against the oldest packet that it lacks.

| rule | oldest missing packet | age shown |
|---|---|---|
| Only the packets that a node reports as buffered date the counts | 3.7 s | 1.6 s: a port held them in line, unreported |
| The same, and any time with two generations | 3.7 s | 1.6 s |
| **A backlog dates them for as long as it is reported, or the books show packets inside** | | never over 1 s too low, which is a packet's flight |

In a lasting cut the age swings between 3 and 5 s. So do the drops: a sweep drops what the one before it found.

## What it cannot see

A packet in a starved rack's socket, and a report that waits in the leader's. The first shows once that rack's reports stop.

## Details that promises.md leaves out

They hold as of 0.7.0. [The manual](../../docs/reference/promises.md) has the rules that they refine.

- `unknown_fate` returns to 0 once the nodes have answered. What stays comes from counts that died with their machine, a send to hosts that a crash cut short, a restore with no leader, [unread trains](../../docs/design/datapath.md#trains), or packet-outs that were given up.
- A leader that knows its counts to be too old answers 503. It is then new, or has stored no counts for 4 s, or has not heard from a controller
  for 3 s, or has known of a failure for over 3 s and not yet counted its losses. The last holds only lists, and the status of a deployment that was hit. After 15 s of any one such cause it answers anyway.
