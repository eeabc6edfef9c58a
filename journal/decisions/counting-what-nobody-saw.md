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
