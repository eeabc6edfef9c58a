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
| `benchmarks/promises/verdicts/timing.py`, 3747431f | After this review, a leader that fails alone has a target of 1.5 s after a kill, and 4.7 s after a pause. | That covers the 5 s. It is a target, so the promise itself stays weaker than it was. |
| `tests/control/test_giving_way.py`, 8ed59db4 | A bid is due after 0.5 s and 3.7 s. The test was an `xfail` at 0.3 s and 3.5 s. | **Weaker.** It passes because the promise was restated, and no code changed. The added 0.2 s are two polls. |
| `tests/control/domain/test_memory.py` | 400 flips warm the nodes up, not 130, and the interpreter's type cache is cleared. | As strict for a leak, which shows in every window under the same limit. **Weaker, with cause,** for growth that ends by flip 400: h2 remembers 256 closed streams. |
| `tests/control/test_saving.py` | It became `tests/values/test_batching.py`. | As strict for the batches. **Slightly weaker:** that a deployment of unknown cost goes alone moved to the caller, and has no direct test. |
| `tests/simulator/promises.py`, `nodes.py` | No more may be counted as dropped than were lost, unless a rack or a copying switch was killed. A rack leaves a note of its buffered packets. | Stricter. The simulated rack posts that note at every turn, so a stale note is hardly tried there. |
| `benchmarks/promises/verdicts/packets.py` | Accounts must be exact after pauses too. | Stricter. |
| `tests/rollout/test_{custody,domains}.py`, `tests/examples/` | Helpers were renamed or moved. | As strict. |
| two `xfail`s | They gained `strict=True`. | Stricter. |

This covers the changes up to a065a148. New tests, among them new `xfail`s for open bugs, were not reviewed. Nor were the planted faults that moved to `benchmarks/promises/lies/`.
Two changes are by the author of this review: `tests/conftest.py` raises the soft limit on open files, and the systemd test names `--user root`.
