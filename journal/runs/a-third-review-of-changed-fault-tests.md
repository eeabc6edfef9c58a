# A third review of changed fault tests

It follows [the second](a-second-review-of-changed-fault-tests.md). A model that had written none of the changes read them, so the verdicts are model-labelled.

## Changes that the earlier reviews left out

| in `tests/` | the change | verdict |
|---|---|---|
| `simulator/registers.py`, 5d8a1f0d | Late packets behind an overloaded link must keep moving, and links get 45 more turns instead of 1,000. | Stricter than its parent: it adds a condition and shortens an allowance. 45 turns are 1.5 s, as it says. At 420b0626, seed 354 has 11 late packets, up to 3.1 s old, whose ports stood still for 0.7 s at most. It passes with 15 turns, and fails with none. |
| the same, against the check before affaf286 | | **Weaker, with cause.** A packet may be any age if others between the same ports keep arriving. The overloaded link need not be on its route, so the excuse is wider than its cause. |
| `control/test_memos.py`, c55304af | It waits until both splitters have started. | As strict: no assertion changed. It does not try a job that comes while splitters start. Such a job may miss its memo later, which costs only time. |
| `rollout/test_failures.py`, c55304af | Only a kill excuses unconfirmed packets. | Stricter. |
| `rollout/test_garbage_collection.py`, 5e24ddce | The stand-in for `stale_switches` takes `among=`. | As strict. It narrows its answer as the real function does. The 16 seeds, and the 12 that must collect, did not change. |
| `support/p4runtime.py`, 5e24ddce | The model test's stream has no deadline when run as a program. | As strict. The deadline was of the whole stream, and not of an answer. Under pytest it is still ten minutes. A long run whose stream stops would now hang instead of failing. |

## Changes since 420b0626

| | the change | verdict |
|---|---|---|
| `benchmarks/promises/verdicts/timing.py` | A new leader is due 5.5 s after a kill, 8.7 s after a pause and 9.7 s after a cut. It was 0.3 s and 3.5 s. | **Weaker.** The old figures were the silence before a bid, which no successor could beat. The new ones include 5 s for the nodes' reports, even where no node has failed. |
| `benchmarks/promises/verdicts/entries.py` | The new sharded deployment's revisions may skip. | As strict for all earlier deployments. A lost or repeated write still gets the next one refused. |
| `benchmarks/promises/verdicts/`, the rest | Four new verdicts. One failure no longer excuses a lost cell. Refusals must have the right code. | Stricter. `counts_keep_up` was rearranged, and computes the same. |
