# A whole workload by the deadline

**The problem.** `tasuki place` must end within its limit, on 32 cores or 4, and should spend its time on the worst
programs. Placing is serial, and on a tight fabric it sends programs back to be split again.

**Chosen.** There is always a valid plan. Workers split in slices. The main process places each deployment as its
first split arrives, and again when a better one does. Placing everything at the end would have needed a guess at
how long that takes, and would have found out too late that a split does not fit.

**What went wrong on the way.** The machine was shared throughout, at load averages of 20 to 150.

- *Strict name order* (39103fa) made everybody wait for a deployment that was being split again. With only ten
  large switches on `medium`, 9 of 12 were refused for lack of time. Now nobody waits, and none is refused.
- *A slice can be all overhead.* A 400-table program took about 0.6 s to load and analyse, and with no search at
  all it is over the budget. One run of `kestrel` refused a program so. The splitter now always searches for at
  least as long as its analysis took.
- *The one process that places was starved.* With `--time-limit 10`, runs at loads of 140 and 70 refused 19 and 9
  deployments. Workers no longer send back splits that are no better, and stop improving while first placements
  are behind. Three runs since, at loads of 20 to 120, placed all 60.
- *`multiprocessing.Pool.terminate` hung*, with a worker in the middle of writing to the shared queue. That could
  have happened at any deadline. Each worker now has its own pipe.

| run | whole command | carried bytes, summed | hops by traffic | switches with tables |
|---|---|---|---|---|
| `kestrel`, `--time-limit 10` | 9.4 s | 74 | 9.4 | 700 of 1,200 |
| `kestrel`, 4 cores | 28.9 s | 73 | 9.4 | 711 of 1,200 |
| `giant`, 2.2 GB at most | about 30 s | | 10.3 | 2,826 of 5,000 |

The outside check (check_plan.py) finds no fault in these. With `--down` it cannot be satisfied once a tenant's rack
has lost one of its two switches: it wants a backup without the other, and rejects any route over the one that is
down. It reports that 57 times for `random` and 39 for `pods`. With switches that are down left out of the
endpoints, it finds nothing.

## The deadline refused what fitted

With `--time-limit 10`, a tangled `kestrel` lost 2 deployments on an idle machine, 15 on a loaded one, and 18 on six cores. Its quickest
splits alone take 30 core-seconds, so no schedule can meet every limit on every machine. Either the limit gives way or a tenant does.

**Now the limit does.** It ends the search for fewer bytes, and a deployment without a place still gets its turn, as it already did when no limit
was given. That took one option and one reason for refusal out of the code. Each program first gets the splitter's quickest answer, where
it used to get a share of 40% of the time, so the overrun is as short as it can be: 11.9 s on those six cores, with none refused.
