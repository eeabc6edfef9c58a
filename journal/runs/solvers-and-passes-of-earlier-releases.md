# The solvers and the compiler's passes, as earlier releases measured them

These tables stood in the manual of earlier releases. None has been measured again.

## Against the prior work

`python -m benchmarks.compiler.solvers WORKLOAD... --seconds 3 --exact-seconds 10`

These figures are for three seeds of `kestrel` from the outside checks' generator, 60 programs each, on a heavily shared machine.
Bytes leave out the two of the tag, so the budget is 46. They were taken before the search had fixed rounds or minimum cuts. One run with fixed rounds, of `default`
on seed 1 with 2 s, gave a sum of 882 and a worst of 38, so **in this model it has become a little worse**.

The first four solvers are given the *whole-field* model of the prior work: each metadata field crosses at its
declared width, and nothing is recomputed. The last is the whole splitter, with the compiler's passes, and its bytes
are those of the compiled segments.

![Bytes carried and CPU time of each solver, against the number of tables](solvers.svg)

Mean bytes on the worst cut, and mean CPU time:

| tables | programs | hermes | source-order | exact | default | default, with passes |
|---|---|---|---|---|---|---|
| 1 to 125 | 27 | 30.6 (0.03 s) | 22.3 (0.04 s) | 4.4 (1.70 s) | 4.5 (0.69 s) | 0.9 (0.41 s) |
| 126 to 200 | 36 | 58.2 (0.08 s) | 44.9 (0.06 s) | 9.1 (9.00 s) | 9.6 (1.78 s) | 1.0 (1.64 s) |
| 201 to 300 | 47 | 77.4 (0.21 s) | 61.6 (0.08 s) | 15.3 (23.52 s) | 15.1 (2.84 s) | 1.1 (2.55 s) |
| 301 to 400 | 70 | 87.3 (0.43 s) | 70.4 (0.12 s) | 20.5 (27.04 s) | 19.9 (2.98 s) | 1.5 (2.85 s) |

| seed | solver | sum of bytes | worst | over the budget | segments | CPU seconds |
|---|---|---|---|---|---|---|
| 1 | hermes | 4155 | 130 | 49 of 60 | 370 | 13 |
|  | source-order | 3355 | 108 | 42 of 60 | 358 | 5 |
|  | exact | 863 | 35 | 0 of 60 | 368 | 1255 |
|  | default | 842 | 30 | 0 of 60 | 368 | 144 |
|  | default, with passes | 70 | 6 | 0 of 60 | 370 | 128 |
| 2 | hermes | 4294 | 121 | 48 of 60 | 363 | 16 |
|  | source-order | 3352 | 95 | 41 of 60 | 366 | 5 |
|  | exact | 893 | 35 | 0 of 60 | 375 | 1120 |
|  | default | 883 | 34 | 0 of 60 | 371 | 138 |
|  | default, with passes | 76 | 5 | 0 of 60 | 374 | 136 |
| 3 | hermes | 4226 | 124 | 49 of 60 | 359 | 15 |
|  | source-order | 3335 | 114 | 37 of 60 | 352 | 5 |
|  | exact | 847 | 32 | 0 of 60 | 372 | 993 |
|  | default | 843 | 32 | 0 of 60 | 373 | 143 |
|  | default, with passes | 71 | 6 | 0 of 60 | 372 | 125 |

The best whole-field splits known before for seed 1 carried 966 bytes in 383 segments.
On large programs `exact` runs out of time with little more than its starting point, which
had only a second, and so does worse than `default`.

### The gap to the optimum

In the whole-field model, over all three seeds. The last four columns cover the programs whose optimum was proven
within 10 s. Those are the easier ones, so the gap on the rest may be wider.

| tables | optimum proven | default is optimal | default's sum | optimal sum | largest gap |
|---|---|---|---|---|---|
| 1 to 125 | 27 of 27 | 23 | 122 | 118 | 1 |
| 126 to 200 | 29 of 36 | 17 | 270 | 251 | 3 |
| 201 to 300 | 10 of 47 | 10 | 112 | 112 | 0 |
| 301 to 400 | 2 of 70 | 1 | 21 | 20 | 1 |

`exact` packs stages exactly and spends segments freely, where `default` does neither.

## The compiler's passes

Bytes summed over the programs, from `python -m benchmarks.compiler.passes WORKLOAD`. The tangled programs are the 12 of the
outside checks' `medium --tangled`, with 1.5 s each. The real ones are the corpus's 16 on switches of 6 stages, without their clones and multicast, with 3 s each.

| pass | tangled: alone | all but it | real: alone | all but it |
|---|---|---|---|---|
| none, and all | 484 | 85 | 356 | 81 |
| `rename` | 483 | 162 | 196 | 172 |
| `recompute` | 484 | 84 | 175 | 103 |
| `repeat` | 437 | 152 | 196 | 103 |
| `narrow` | 484 | 81 | 356 | 91 |
| `park` | 179 | 427 | 310 | **62** |
| `grow` | 484 | 86 | 349 | 95 |
| `overlay` | 484 | 89 | 323 | 100 |

Each is one run of 0.2.0, and a difference of under about 15 bytes is the search's noise. The plain split caps every figure. The real
programs did better *without* `park`, which is why the default solver now [tries both](../decisions/searching-for-splits.md#how-default-spends-its-time) when it has the time.

## Random splits on simple_switch

`python -m benchmarks.compiler.split_fuzz SOURCE...`

| programs | runs | not loaded | refused by the compiler | agree on simple_switch | differ |
|---|---|---|---|---|---|
| p4c's v1model samples, 2 seeds | 874 | 66 | 0 | 804 | 4 |
| generated families, and real programs | 212 | 0 | 0 | 212 | 0 |

The 33 samples that did not load use header unions, resubmission or the like. In the 4 runs that differ,
the unsplit program has no single answer either. In the interpreter all agree.

## Bytes on each family

Bytes are a program's worst cut, without the two of the tag, so the usual budget is 46. A program over it is refused.

| 60 generated programs | refused | worst | sum | plain split: refused | worst | sum |
|---|---|---|---|---|---|---|
| `planted`: each built around a known split, of up to 46 bytes | 0 | 46 | 2,185 | 57 | 184 | 5,090 |
| `chains`: P4 network functions in a row, with tunnels going in and out | 0 | 42 | 1,191 | 39 | 92 | 3,244 |
| `tangled`: tables read and rewrite any header | 0 | 8 | 173 | 1 | 58 | 1,313 |
| `tangled-guarded`: the same, behind `isValid()` | 0 | 5 | 80 | 1 | 47 | 1,115 |

No program carries more than its plain split, and no planted one more than its answer. The same holds for 14 chains and 14 planted programs
from a seed that was never used in development.

| real program | its switches | bytes | plain split |
|---|---|---|---|
| freeRtr | Kestrel's | **82 to 86, refused**; 65 after half a minute | 234 |
| switch.p4 | 6 stages | **47** | 546 |
| PINS, top of rack | Kestrel's | 40 | 107 |
| switch.p4 | Kestrel's | 24; 34 where the budget is loose | 469 |
| ONOS fabric-full | 6 stages | 18 | 297 |
| fabric-tna with UPF and INT | Kestrel's | 10 to 12 | 199 |
| ONOS fabric-spgw | 6 stages | 8 | 276 |
| NetCache | 6 stages | 7 | 162 |
| DASH | Kestrel's | 3 | 466 |
| UP4 | 6 stages | 3 | 225 |

`python -m benchmarks.compiler.families [WORKLOAD...] --preset kestrel --seconds 5`, one or two runs of 0.3.0 on a busy machine. "Kestrel's" switches have 12 stages. The real programs
have their clones and multicast. A packet that goes round again also takes [an envelope](../../docs/reference/replication.md) along, which is 20 bytes for
switch.p4 and 22 for NetCache. A program that only its clones put over the budget is deployed without them, with a warning, unless its entries use them.

The search overran those 5 s on the widest programs: freeRtr took up to 32 s, switch.p4 21 s, and a chain 12 s. [The families](../../docs/reference/workloads.md) are
ours, and the compiler was tuned on them.
