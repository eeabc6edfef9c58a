# Counting a crash's losses within 5 s

## The problem

Drop counts may be 5 s behind. The independent check found them 7.7 s behind after 80 of `kestrel`'s switches were
killed at once. What dies inside a switch is counted when its generation closes, and that needs a successor.

I took routing to be the cause, at up to 70 ms for each of 60 deployments. Replaying the stored state of that moment
showed 2 to 22 ms each, and 0.64 s for all. The leader's log showed where the rest went: twelve renewals to a step,
oldest first, whether or not they had lost anything, with edits' claims between them. Each round cost a step to
route, one to commit and one to close, and a claim could replace a successor that was about to be committed.

## The options

Each run killed 80 random switches three times, under 2,000 packets a second and an edit every 1.5 s, with etcd. A
generation is *hit* if it carried traffic over a dead switch, as 28 to 44 did. The table has the seconds until the
last of those had closed. The 32 cores were shared, so each run has its load averages.

| | first runs | load | second runs | load |
|---|---|---|---|---|
| as it was | 4.6, over 9, over 9 | 78 to 84 | 7.0, 7.8, 7.7 | 86 to 126 |
| all that are hit go first, routed in the planner | 3.6, 3.5, 2.7 | 105 to 110 | 3.0, 2.9, 3.9 | 51 to 68 |
| the same, routed in 8 processes | 2.2, 4.0, 2.4 | 104 to 118 | **2.1, 1.9, 2.0** | 43 to 54 |

The order is most of the gain. The processes are the rest: for 33 repairs, replayed, the leader spent 0.11 s of processor
time instead of 0.42 to 0.62 s, and two of the 33 had to be routed again because another had taken their room. A
fabric under 200 switches, or a machine under 4 cores, gets no such processes. Generations that lost only a backup wait
their turn, and had closed after 3.2 to 3.6 s in the last run.

Three things were learnt on the way.

- **Two ranks were one too many.** At first (b1bbda0) deployments with parked packets had a round of their own, and the
  others followed. Its only run, at a load of 170, took over 9 s and says little. But parked packets are only late,
  and a second round is three more steps, so cb31371 made them one.
- **Right of way must last until the close.** When it ended at the commit, a claim came in between, and the closes
  waited 0.4 to 1.2 s for that step. For the same reason, the step that books the losses routes nothing else.
- **Not built: counting at the dead links.** The neighbours could say what they sent to a dead switch and got from it,
  which needs no successor. It takes a count for each link and generation in the packet loop and in every report, and
  it is final only once idle neighbours have noticed too. It is the next thing to try.

## What it did to edits

`benchmarks/main_job.py KESTREL --edits 30 --gap 1 --burst --drain random`, at loads of 50 to 56. Claims and renewals
use the same processes. One run each; an earlier pair had loads too unequal to compare, and favoured the new one more.

| | e5619ef | 622855c |
|---|---|---|
| an edit, median and slowest | 2.28 s, 3.61 s | 2.08 s, 3.35 s |
| a burst of 60 edits | 22.7 s | 11.9 s |
| draining 80 switches | 11.2 s | 7.8 s |

The price is eight more processes for the leader, and that edits wait for a repair: for 3 s at most then, and
5 s [now](a-starved-control-plane.md).

## The other ways to be late

The soak also had late counts, and its record was not kept. These are the ways that I found by reading the code and
the shorter records. I cannot say which of them it met.

| | what was done |
|---|---|
| Nodes reported counts every 2 s, and a silent controller takes 1.5 s more to replace. | A node looks every 0.5 s, and reports if it has dropped anything. |
| A switch dies while nobody leads. The new leader answered after its first step, before any repair. | Requests that show counts wait until those generations have closed (`control/freshness.py`). Edits do not wait. |
| A new leader answered after 5 s, whether or not it had heard the nodes. | The same wait, of 15 s at most. |
| The store, or the leader, stalls for seconds, and the first answers have the counts from before. | The same wait. A slow repair under a running leader holds no request. |
| A frozen switch is fenced by those that send to it, given up by its controller, and then fenced by its idle neighbours. | Nothing: it took 3.1 s on an idle machine, and up to 4.1 s at a load of 130 to 200. |
| A repair waits rather than strand a node that only the control plane cannot reach. | Nothing. [promises.md](../../docs/reference/promises.md) says so. |

The check that found the fault then held at loads of 114 to 206. Its worst lag was 5.1 s from the packet's sending,
where it allows 6 s for that. With the soak's mix of control and node faults, for 3.4 minutes at loads of 22 to 43, it
was 3.4 s.

## One switch, and 295 ms

Once, traffic took 295 ms to return after one switch was killed. It was one of a rack's two, and the other had been
reprogrammed 2 s before. Routes stay on a harmless detour for 5 s, in case the next wave needs it, and this one was not
harmless: the rack had no backup. Such a detour now ends as soon as the switch is back.
