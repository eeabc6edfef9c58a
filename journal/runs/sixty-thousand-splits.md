# What sixty thousand random splits found

**How we knew.** The equivalence test draws 240 programs on each run. It had passed many times, and then
failed once. A packet left with 129 bits zeroed. So the question was not that seed, but how often the compiler is wrong:

```
python -m benchmarks.compiler.split_fuzz ordinary reshaping strange sparse --seeds 15000 --interpreter-only
```

That is four core-hours. About 58,000 runs gave 20 wrong chains, 4 crashes and 3 segments that did not load: one in 2,000.

| runs | cause | mended by |
|---|---|---|
| 20 | One field had two slots in one room: the bits that nobody reads, and the bits that are read only in packets that cannot occur. The sender kept "the other bits" of the last slot alone, and so ORed old bits into new. | The mask is made of all of a field's slots. |
| 3, and the test's failure | A *decider* is computed for more packets than the program cares about. Demand for it then reached terms that the program never needs, whose tables had been pruned or put later. | A segment's demand stays `within` the program's. |
| 1 | The same widening reached an arm that others need and the decider's own users never take. The search had not been told to wait for it. | A point waits for all its operands. |
| 3 | The plain split carried `mcast_grp` after a drop in the parser. The segment then looked like a program that multicasts. | It is always 0, and is not carried. |

**The wrong guess.** The first fix made glue stop waiting for a pruned table. It mended the test's seed, and the long run
then showed three more of the same cause. Liveness here is not monotonic: a use with a wider `care` can follow an arm
that pruning had ruled out. `within` says that once, and the first fix was taken out again.

**What changes.** A passing suite says little about a fault this rare. Any change to `split/carry` or `split/emit`
gets the long run ([contributing](../../docs/contributing.md)).
