# The leader wakes only what waits

## The problem

Sixty edits at once on `kestrel` took 15 to 17 s by `benchmarks.main_job`, at b611717f and at 6592c82d alike. On instant nodes they took 3 s.

**Most of that was the benchmark.** The leader's own phases added up to 3 s. One process plays every tenant, and it parsed each edit's files three times, 130 ms each, after they were due.
It now reads them beforehand. That is a correction and no gain: figures for bursts and first deployments from before eaf50c9f cannot be compared with later ones.

What remained was a leader with no hot spot. In a real burst no function but the step itself had a tenth of its samples.

## The roofline

One thread has 2 s for 60 edits, if they are to end in 3 s. That is 33 ms for each, with HTTP, reports and the store. The planner alone took 42 to 60.

## What each change gains

The shares are of the leader's samples on instant nodes (`benchmarks.creep.scale`), from one profile before and one after.

| change | load | before | after |
|---|---|---|---|
| A step looks only at the rollouts that were woken | 60 programs | `generations.advance` 6.9% | 3.6% |
| The switches that lack a segment are an index | the same | 4.0% | under 0.8% |
| The gate's second pass checks only the room | the same | 4.5% | 1.7% |
| Workers get changed fields, and the policy once | the same | 10.5% | 8.9% |
| A freed place is handed to the next in line | 600 first versions | 26% in asking each whether it might go on | not profiled again; each now reads one flag |

Together, side by side on a busy machine, the leader's time for an edit fell from 60 to 51 ms at ten a second, from 43 to 40 in a burst, and from 50 to 41 for a first version. A drain gained nothing.
**The target of 20 ms is missed.** What is left is spread over configs (13%), the gate and its sums (17%), pickling (12%), routes and tags (11%), tallies (7%) and encoding saves (6%).

## Polls

A status costs the leader 0.95 ms, of which the view is a tenth. The rest is the connection, HTTP and confirming the term. Sixty clients that poll ten times a second would take over half its thread.
So while eight rollouts are under way, a repeated poll of one waits for its flip, for 0.5 s at most (`control/http/polls.py`). That leaves a sixth of such polls.
It also lets those clients hear of the flip up to one poll sooner, which is no gain in the rollout itself. Its effect on a burst was not measured alone.

## What was tried, or considered, and left out

- **Huge pages for the heap.** With glibc's `hugetlb=1` the leader took 61 ms for an edit, with `PYTHONMALLOC=malloc` too 62, and with Python's arenas taken from that heap 53, against 61 without.
  Runs differ by as much, and it would take a native module.
- **One queue for everything.** Placements now wait in one line. The rules by which a step gives way to repairs and to commits remain, since repairs and claims on tight links still wait for workers within a step.
  To order their searches instead would mean that each round of halving a wave must outlast every edit that is stored meanwhile. In a real burst and drain on `kestrel`, one step took over 0.5 s.
- **Routes by port instead of by pair.** They are so already: 4, 16, 40 and 160 ports take 288, 1,068, 2,511 and 10,031 entries, and 0.01, 0.05, 0.13 and 0.47 s to route. Only declared pairs have paths of their own.
