# Fewer waves, and claims that do not wait for their detours

## The problem

On an independent workload of 304 switches at 80%, an edit took 5 to 8 s, and the slowest 26 to 45 s. Among 600 tenants, 540 first versions took 1,600 reprogrammings and 2,000 detours.
The presets showed neither, since their tenants are alike and have few ports. With unequal tenants that rework their programs, the median was 3.8 to 4.3 s, but no edit took over 12 s.
[The run](../runs/where-an-edit-waits-on-a-full-fabric.md) has the workload, the table of where the time goes, and the figures on real nodes. A trace of every job and claim showed six causes.

1. [A wave's detours kept going out of date](../bugs/planner/a-waves-detours-kept-going-out-of-date.md).
2. [A rehearsal routed every bystander round every switch](../bugs/planner/a-rehearsal-routed-every-bystander-round-every-switch.md).
3. The placer priced a spare as if it were loaded after the flip, which most no longer are. It also had its own idea of which switches can be out together. So one edit took two or three waves.
4. A carving did not count the room that the old copies leave. A segment that had outgrown its host was cut into five crumbs, of which four went back to that host.
5. First versions were loaded one by one as they were acknowledged, and each kept off the others' switches. So each made the running deployments detour again.
6. The largest program of a burst takes longest to split, so it was placed last, into crumbs. One took 32 s, and carried 31 bytes.

## The decisions

| question | chosen | what lost, and why |
|---|---|---|
| When is a switch claimed? | On a calm fabric, at once. Each bystander then detours by itself, under the same checks, and an objection puts the switch back in service. | Taking routes that have gone out of date: they lack a backup that is there. Detours ahead of the claim, as for a drain: the switch stays in service, so every rule for backups would need to know of it. Neither was built. |
| On tight links, or beside a failure or a drain? | All detours in one step, as before. | Half of the detours may take the room that the others need. |
| May a claim undo an earlier claim's detour? | No, it waits. A release's switches wait together. A flip's switches do not wait for a spare's. | A turn for each switch was built. The switches of one edit then held each other up: five claims in a row, and 8.1 s. |
| Which switches can go together? | The placer asks `redundancy.awaits_a_return`, as the planner does. If a later segment is forced into a second wave, it chooses again, four times at most. | |
| When is a spare loaded after the flip? | If it would miss the wave, and the edit already replaces a copy in place. The deployment lacks a copy meanwhile in either case, and the wait is shorter. | Whenever it would miss the wave. That leaves one copy with room for two. |
| When is a crowd of first versions loaded? | Once the last is placed. They share switches, and pay for the size of the routes that they disturb. | |
| In what order is a burst placed that fills the fabric? | Once all are split, or after 6 s, and the longest chains first. | |
| When does a detour end that lacks no backup? | After 5 s with no further detour, and 60 s at most. | Putting off the returns that restore a backup. They are nine in ten, but backups are not for sale. |

## What each change gains

Simulated nodes, 40 edits, one run each. Times differ by a fifth between runs of the same code, so only the larger differences count. Each row takes one change out of the final code.

| | edits of tables: median, p90, worst | generations | seconds that segments spent on one copy |
|---|---|---|---|
| all changes | 2.36, 3.5, 4.9 s | 1,414 | 542 |
| no prompt claims | 2.79, 4.2, 5.9 s | 1,463 | 694 |
| the placer foresees no waves | 2.62, 4.4, 7.1 s | 1,544 | 712 |
| the old rehearsal | 2.51, 4.1, 5.7 s | 1,483 | 616 |
| returns after 5 s, as before | 2.29, 3.2, 4.0 s | 1,567 | 546 |
| b093a66b, which also lacks the work on routes and on the step | 3.78, 6.2, 7.7 s | 1,723 | 979 |

Later returns save a tenth of the generations, and no time that could be seen.

- **Carving for a version's own room**, with the placer's waves, on a fabric that is 90% full: 5.0 segments for each deployment after 40 edits, against 5.8, and 14.2 hops against 15.6. The worst edit took 7.3 s against 8.5.
- **Longest first**, with 76 tenants that come 60 at a time: 12 switches stay idle against 1, and the first burst takes 7.8 s against 6.3. The worst bytes stay at 18, and chains have 3.7 segments against 3.3.
  At 90%, with all the changes, the worst bytes are 20 against 29. The burst of 76 at once, which had shown cause 6, was not run again.
- **Crowds**, with 150 small tenants on 302 switches, 15 at a time, and all the changes up to then: 530 generations against 1,431, 235 reprogrammings against 357, and 31 s against 45. The first five bursts detoured nobody.

## What it costs

- In that run of small tenants, routes have 6.9 hops against 6.0, or 6.2 against 5.8 by traffic. Heavy tenants pay less for what they disturb, and so stay nearer.
- A first version in a crowd is loaded later, although the crowd ends sooner.
- Tighter packing makes more pieces. On real nodes the edits that followed took 101 to 117 reprogrammings, against 76 to 103.
- An edit skips its second search if its first has no single failure that the serving version lacks. The background work still moves such copies apart.

## Wrong guesses

- I took the waves for the placer's fault alone. Mending only the placer left the first 14 edits at a median of 5.9 s: they waited for claims and rehearsals.
- I expected fewer waves to mean far fewer generations. They fell by a fifth in simulation, and not at all on real nodes, since wide tenants cross nearly every switch that an edit loads.

## Not built

- A room of its own for each piece of a carving. An edit that outgrows its host by a tenth would then take one cut.
- Keeping a segment whose tables were only renamed or reordered. Its id is the digest of its program, and banks, writes and counters go by a table's name.
