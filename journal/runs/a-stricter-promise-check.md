# A stricter promise check

**The problem.** Hours of soaks passed while [a paused switch needed a leader](../decisions/taking-back-a-paused-switch.md) to carry
traffic again. An outside check found that in seconds. So we compared the two rule by rule, and took the stricter of each.

The main fault was one allowance. A switch that restarts is empty, so the check gave it 10 s under a leader to carry traffic. It gave
the same to a switch that had only been paused. That described what the system did, and not what was promised.

| before | now |
|---|---|
| A paused node gave no path for 10 s after waking, plus any time with no leader | 1 s, with or without a leader |
| Nothing paused two switches of a rack with no leader | The phase `leaderless` does |
| A deployment that is deleted now and then was exempt from losses, counts and registers | Each of its lives is judged |
| A loss was excused if the packet had been seen on a link near a failure | It is dated by its sending. The tap is gone |
| Copies were known only as loaded, and a reading counted for 15 s and more | No path must also follow from the routes of the last 10 s |
| A switch being reprogrammed might break a path | It never does, though it may fail to be a copy |
| Paths were worked out every 0.25 s, and a failure's second began after its last signal | Every 0.1 s, and before the first |
| A missing packet might have met a version submitted 5 s later | 2 s |
| Too many drops were noticed only at the end, and `switch_failure` could always be too high | At every reading, and only after a failure |
| An edit had only to be live in the end, and a drain could be abandoned after 30 s | Each must end within a minute |
| No rollout was paused | Writers hold versions back, and no packet may meet one |
| Not checked: that versions start at 1, `metadata_bytes` in readings, a deletion turned down, a run that delivers nothing | Checked |

One record of the old code, 42 s of `leaderless` on the `tiny` workload, lost 15,299 of its 28,435 packets. The old check excused
every one that it judged. The new one blames 10,330. The same run of the new code lost 133 at the moments of the pauses, and passes.

**What it costs.** The tap was added because a starved machine takes seconds over a packet's flight. Such a machine can now fail the check
though the system did no wrong. That is the better error of the two.
