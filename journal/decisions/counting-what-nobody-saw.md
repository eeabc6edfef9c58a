# Counting losses when the witnesses die too

**The problem.** A generation's loss is what entered, less what left. A killed endpoint takes its last two seconds of
counts with it, so packets that it let in leave elsewhere without having entered, and cancel real losses. The
promise about counts lets `switch_failure` be too high, and never too low. This was found four times, each one step further out.

| found by | case | answer |
|---|---|---|
| the independent check, on one machine | An endpoint is killed. | Its switches count what they get from it (a135033). |
| the simulator, seed 739 | One of those switches is frozen, and is told to remove the generation before it has reported. | It goes on reporting the counts of the last generations that it removed (39f378b). |
| the simulator, seed 11855 | A packet that the endpoint did report died on a link, and hid a later one that it did not. | Only what the switches had confirmed before its last report is taken off (5d7d6e9). |
| real machines | A machine is destroyed with a rack's endpoint *and* its switches. Four tenants stayed 1 to 4 packets short. | All that left elsewhere since that endpoint's last report is added (5d7d6e9). |

The second was hidden by the simulator itself, which saved counts at every step where the real leader waits 2 s. They
now share that code. My first answer to it was to add "or frozen" to the documented limits. The review of the
tests called that what it was, a promise narrowed to fit the fault, and the system was mended instead.

**Options for the last case.**

| | |
|---|---|
| Keep each source port's packets on entries of their own, and a balance for each | Exact, and it would replace all four answers. But lanes now share their tails, and entries would grow with the square of the ports. Not built; it is the design to try if the overestimate proves a nuisance. |
| Add the declared demand, times the reporting interval | No new state, but about 100,000 packets on `kestrel` for a true loss of four. |
| Add the endpoint's recent rate, times that interval | No bound at all for a young generation, or with the control plane away. |
| **Note what the others had reported when each endpoint reports, and add the difference** | A true bound, from counts that exist already. |

**What it costs.** When a rack dies whole, `switch_failure` is too high by the tenant's traffic between that rack's last
report and the next generation. That is a few seconds' worth, or more if the rack had been idle. My first version
took a drained switch that was powered off for a failed one, and reported a loss in 8 of 1,000 seeds that had none. It
now needs some node to have reported a dead link.

## The rules in detail

Endpoints count what enters and what is delivered, and every node counts what it drops. When a
generation has closed, whatever is left of the sum of its nodes' `balance` was lost with a failed node,
and is reported as `switch_failure`. This holds however many switches fail together.

Most often the figure is known much sooner. A node counts, for each generation, what it sends to each neighbour less what
it receives, and reports that as `severed` once the link is dead. The ends of a link that returns exchange those numbers, and report their sum. When every live end of every dead link has reported, the
sum, with the silent nodes' last balances, is what the books will say. It is shown at once, with no step of the planner.
Only a silent endpoint, or a link that one end still takes for alive, has to wait for the closing.

A node counts in a file in `/dev/shm`, so its next process reports its *last counts*, as if they had only come late. If less than a quarter of the machine's memory is free there, as in most containers, the file has no name, and lasts only while the supervisor holds it.
A node that is terminated also leaves them on its disk. The following bounds hold until then, and for good if the counts died with their machine.

A killed endpoint's last report lacks the packets that entered since, whose deliveries elsewhere would
cancel real losses. So both ends of an endpoint's links count what crosses them, as `admitted`. For each
endpoint, whatever its switches received beyond what it reported sending is added to the remainder. If it
has restarted, the books stay open until those switches have closed the generation, and only what they had
confirmed by its last report counts as reported. If one of them failed with it, nobody knows what entered. All
that has left elsewhere since its last report is then added, which is an upper bound. It is added once, however many endpoints and copiers are silent, and is at most what has ever come from the silent nodes.

A node's counts for a deployment outlive its generations. So once the silent nodes have answered, `switch_failure` is *settled*: it becomes what
went in and did not come out. Nothing is taken back if an endpoint or a copier has lost its counts.

No neighbour has seen the packets that an endpoint buffers, and with no leader nobody reads its reports. So it leaves their number with its
machine's supervisor, within 0.5 s of a change. After a crash its successor reports that note. The packets that no stored report had shown then count as `switch_failure`.
