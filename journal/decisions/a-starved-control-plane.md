# A control plane that shares its cores with 1,600 nodes

## The problem

On a machine of 8 cores, while 80 switches restarted, the leader showed no counts for 31 s. It had promised 15 at most.
Its log had steps of 3 to 7 s in a row. Counts came from the planner's last step, a step over 3 s was a stall, and each
stall began the wait anew.

To cap the wait would have shown old counts instead, so I looked for why they were old, and why steps were slow.

## What was wrong

1. **Counts waited for the planner, and need not.** All but `switch_failure` are sums of what nodes report. They are now
   read from the latest reports (4bd3dd4). Requests are held only while some nodes go unheard, or while a repair has
   left a loss uncounted for over 3.25 s.
2. **The leader was starved.** It competed on equal terms with a hundred runnable nodes, which real switches
   never make it do.
3. **Each new leader gave up on its controllers.** Two seconds into a term, up to 16 of the 17 were "silent", because each
   was dialling a hundred nodes. Their nodes were then dialled by the others, and again on the way home. A controller that
   is still dialling now gets 6 s (e159ce1). In the next 12 runs, 9 lost none this way, and no run more than 6.
4. **Reprogramming looked like failure.** A switch that has closed is emptied at once, while its generation may still be
   closing elsewhere. The missing report was read as a crash, in 110 of 4,398 simulated steps with no fault. That held
   counts back, and gave a "repair" right of way over edits. It is now 0 (574142a).
5. **Right of way ran out.** After 3 s other work resumed, just when a repair was slow. It now lasts 5 s.
6. **Only a stalled planner held counts back.** Once steps were short, a repair of many of them could take over 6 s and hold
   nothing. The age of each repair now decides (00be710).

## Who goes first

`benchmarks.promises kestrel --seed 2 --minutes 3.6 --phases leader switches switches mass`, each run on a virtual machine
of 8 cores, at load averages of 50 to 390. Those machines differ in speed by a factor of two, from minute to minute, so
only large differences mean anything. Numbers are niceness; solvers are always 5 behind the nodes.

| with fixes | control plane, nodes | runs in which every promise held | slowest step | submit to live, median |
|---|---|---|---|---|
| none | 0, 0 | 0 of 2 | 4.8 to 8.8 s | 14 to 36 s |
| 1 | 0, 0 | 0 of 2 | 10.2 to 10.7 s | 46 s |
| 1 | -10 but controllers 0, 0 | 0 of 2 | 2.2 s | 17 to 18 s |
| 1 | 0, 5 | 0 of 2 | 3.6 to 13.1 s | 9.5 s; one not noted |
| 1 | -5, 0 | 2 of 2 | 1.1 to 1.4 s | 6.1 to 7.5 s |
| 1 | -10, 0 | 2 of 2 | 1.8 to 1.9 s | 12 s |
| 1, 3 | -5, 0 | 3 of 9 | 1.8 to 10.3 s | 6.4 to 40 s |
| 1, 3 | 0, 5 | 2 of 3 | 3.7 to 12.5 s | 11 to 48 s |
| 1, 3 | -5, 0, or 0, 5, in a session of their own | 0 of 5, and one not judged | 2.3 to 20 s | 7 to 35 s |
| 1, 3 | -10, 0 | 2 of 4 | 1.9 to 2.4 s | 8.8 to 14 s |
| 1, 3 | -5 or -10, 0, and nodes rest up to 75 ms | 1 of 4 | 2.1 to 3.6 s | 7.4 to 18 s |
| 1, 3 | -20, 0 | 1 of 2 | 1.3 to 1.4 s | 6.5 to 11 s |
| 1, 3 | -15, 0 | 3 of 4 | 1.4 to 1.9 s | 7.6 to 11 s |
| 1 to 5 (2ee41b2) | -15, 0 | 6 of 8 | 1.1 to 2.2 s | 5.2 to 11 s |
| **all (00be710)** | **-15, 0** | **8 of 8**, on faster machines | 0.6 to 1.2 s | not noted |

The design with -5 is 84923b3. The other variants were a constant or a line apart, and were not kept.

- **My wrong guess** was that counts from reports would be enough. Alone they were no better: repairs were still slow, and
  packets were lost for over 10 s after their switches had come back. The first two runs at -5 then misled me, since they had fast machines.
- **Controllers must go with the leader.** Left behind, they were given up about 70 times in one run, and counts were up to 18 s late.
- **Longer rests** for the nodes saved half a core, and took a packet's median delay from 70 ms to 180 to 340 ms.
- **A session of their own** gives the cluster one share of the machine, against other sessions. It was the worst of all.
- **At -20** the nodes starve instead: a packet's p99 was 1.4 to 2.1 s, against 0.5 to 1.0 s at -15 and 0.3 s at 0.

## What it costs, and what is left

The checker runs at the nodes' priority, so it starves too: it sent 300,000 to 440,000 packets in the last 16 runs, where it had
sent 480,000. So those rows had less traffic.

The two runs of 2ee41b2 that failed had the slowest machines. One reading was 6.0 s behind, which is what fix 6 is for. There
were also four gaps of 5.3 to 7.1 s between readings, where the check allows 5. In three the checker itself asked nothing
for over 3 s, and no request waited over 4.8 s. Fix 6 does nothing for such gaps and can lengthen them, so **the last row
does not show that they are gone**: its machines were faster. I chose a late answer over a stale one.

A repair takes three steps and two round trips, and on the slowest machines that is 6 to 7 s. Counting at the dead links
([repairing-in-time.md](repairing-in-time.md)) would take the repair off that path for packets that died, though not for
those that are parked.

The gain is not only in counts. On 8 cores, `check_live.py control-chaos` had a p99 of 80 to 146 s at 6c3813d, and has 10 to
21 s now. On 32 idle cores the p99 of 100 edits fell from 3.40 to 4.51 s to 3.05 to 3.35 s. I did not time the fixes apart.
I thought the [slowest of 30](../runs/where-an-edits-time-goes.md#the-second-that-later-work-cost) mended too, at 3.56 to 3.70 s in three runs of 2ee41b2. Three of 00be710 then
gave 3.14, 5.19 and 5.79 s. Fix 6 acts only after a failure, so I take that for scatter, but have not shown it.

A user who may not raise priorities gets only the 5 steps. More would let any other program starve the nodes.

## Whose gaps they were

None of the four gaps had a refused request, and the leader logged steps all through them. To see its side, I ran the same
command on four machines of 8 cores (bf905a9, loads of 150 to 260) beside a probe: a process of its own, at -16, that read
the counts once a second. One run failed, with one gap of each of two kinds.

- **While the switches restart, the gaps are the checker's.** In one of 5.3 s it asked nothing for 4.4 s, and the probe's five
  readings took 0.07 to 0.28 s. Its threads share one interpreter at the nodes' priority, and its twelve `tasuki node start`
  commands take over a core. So the check was wrong. For a while the observer noted how late it asked, and that much was not
  charged. [Its readings now have a process of their own](counting-at-the-dead-links.md#the-checkers-share).
- **Just after the kill, they are the leader's.** It held counts for 3.6 s, as it should, since the repair took 5.8 s. The
  news of 80 deaths arrives over 0.5 to 0.7 s, and two steps of up to 1.4 s followed. I infer that the first had routed on part of the
  news, through switches that were dead too. The planner now waits for a lull of 0.25 s, and for 0.75 s at most, once eight nodes
  have gone within a second.

| seconds | without the wait | with it |
|---|---|---|
| the command above, four runs each: kill to the last loss booked | 4.5, 5.2, 5.5, 5.8 | 4.7, 5.3, 5.7, 6.9 (that kill itself took 1.2) |
| `--minutes 0.5 --phases mass mass mass`, 9 and 8 kills: the same, median and range | 6.1 (4.8 to 6.9) | 5.3 (3.6 to 6.8) |
| in those, how long the probe was held | 3.0 (1.0 to 4.3) | 2.0 (0.7 to 2.9) |

Each machine ran both, two in each order, but the second runs were cut short. **The first row shows no gain**, so the
evidence is thin. With the wait and the new check, all promises held in the four runs of the first row. One of them would have
failed the old check, with a gap of 6.8 s in which the checker asked nothing for 4.9 s. One missed two targets: edits
resumed after 12.7 s, and copies returned after 36 s. Two of the four runs without had missed the first, by up to 0.3 s.

Four runs of three kills were judged. Both without the wait broke `counts_are_shown` (the old check, by 0.1 to 0.7 s), and neither with
it did. **Three broke `several_failures_cost_a_second`**, one without the wait and both with it: one deployment lost 53, 14 and 111 packets,
from 1.3 to 5.0 s, 1.0 to 1.8 s and 7.3 to 17.4 s after a kill. Each had lost both copies of a segment, so it had no path, and the
starved checker had no reading that showed it.

`Freshness` still dates a loss in two ways. A repair's age cannot cover a cut link that a stalled planner has not yet seen, and
dating every hit generation would hold counts for those that only wait for their switch to return.
