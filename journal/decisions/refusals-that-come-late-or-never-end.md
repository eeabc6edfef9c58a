# Refusals that came too late, or never ended

## The problem

After [order at a port](order-after-a-failure.md) changed the simulator's histories, seeds 43 and 5000 of `--paths` each lost packets that had a path. Both were traced packet by packet, and built by hand in `tests/forwarding/test_overtaking.py`. Both scenarios fail on 0.6.0 too.

**Seed 43.** One paused switch cut a standby off from its owner and its arbiter. The standby refused packets only once that switch was fenced, and the refusal reached the rack 1.4 s after the pause. A packet that had just left was stuck on the standby's side for 11 s, and was then `overtaken`. The hand-built scenario checks only that packets wait at their rack before the fence.

**Seed 5000.** An owner refused packets while its receipt was overdue, and a flip came. A superseded entry never takes a refusal back. The receipt came 0.2 s later, but the packets stayed behind the refusal, and the next build dropped them as `switch_failure`.

## Options

Only those in bold were built.

| for the standby | verdict |
|---|---|
| Refuse when its own neighbours on both streams are silent | The first guess. In seed 43 the witness stream comes through a live relay, so this would not have helped. |
| Refuse whenever the owner is silent | It changes every ordinary failover. |
| **Relays pass on `silence`, and the standby refuses when both streams are silent** | One more message, sent only beside a failure. |

| for the flip | verdict |
|---|---|
| Let a superseded entry take its refusal back | The source may have closed by then, or a `Resume` may have taken the older half of its buffer. |
| Keep the source open until the refusal ends | With no leader, a refusal that stands would keep the generation open for ever. |
| **A refusal says that it is for a receipt, and each source drops it at the flip** | No race, since each node decides alone. A place that the new generation resumes keeps it. |

## What it leaves

Any other refusal still stands for good once its generation is superseded. One that a false suspicion began just before a flip can strand packets in the same way. That is by reading, and has no test.
