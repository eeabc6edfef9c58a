# An edit is tried on the unsplit source: tests, a replay and a guard

An edit with one inverted `if` passed `plan`, went live, and dropped all of its tenant's packets. `apply --wait` exited with 0.
Options marked "reasoned" were not built.

## Where tests run

| option | |
|---|---|
| In the compile job (reasoned) | It also runs when a deployed version is split again, which a test must never refuse. A failure would wait for the search. |
| A job before the reconciler is asked | **Chosen.** An edit with no tests pays one `if`. With 50 tests on 400 tables, a plan goes from 0.75 to 1.1 s, and a failure is answered in 0.5 s. |

Wrong guess: that the catalog which an edit keeps holds the entries that it starts from. It holds only the base, and writes are replayed over it.
A test then passed that a written row should have failed. Tests and replays now take the merge's own result, and the model of one switch checks that.

An undo runs no tests. Writes may have outdated them, and an undo is what a tenant reaches for in an outage.

## What runs a replay

On 400 tables and 200 conditions, the switch's engine takes about 25 µs a packet, and a traced run of the reference interpreter 12 ms (both under the profiler).
10,000 packets through two versions would take minutes in the interpreter. So the engine counts, and the interpreter explains a few of each kind of change.
Having the engine record each packet's path would make causes exact, but needs a second rewriting of the program (reasoned).

- A traced packet must meet the registers that it met in the count, so the sample is run again up to it. Tracing the earliest packets of each kind, and not random
  ones, cut the worker's time from 1.55 to 1.34 s (one run each).
- The first run on 400 tables failed, though every small test passed. A switch's replica maps 64 MiB for each direct counter's future writes, and a worker may map 8 GiB.
  A sandbox takes no writes, and now maps none.
- The first difference between two traces blames any harmless table that the edit also adds (reasoned). The cause is the step after the *last* point of agreement.
- Wrong guess: that an inverted condition has another text. p4c swaps the branches and quotes the condition without its `!`, so the branches are compared.

Sampling reuses that of `drops --follow`, so the packet path has no new code.

## What the guard measures

| option | |
|---|---|
| The counts in a deployment's status (reasoned) | Nodes report drops every 0.5 s, and other counts every 2 s. Over 5 s, the share's denominator could be out by 40%. |
| Samples of drops (reasoned) | Each switch caps its own sample, so a new placement would shift the share. |
| Asking all of a deployment's nodes at once | **Chosen.** On the firewall, 46.2% of 777 packets against 1.3% was judged in 0.3 s. |

It runs in the client, so the leader stores nothing for it, and a change of leader costs only some readings. The price: a client that is killed undoes nothing.

## Times

`python -m benchmarks.api.trying --pps 15000`, with the cluster, the traffic and the client together on 3 cores of a busy machine. Seconds, three runs each.
A replay includes 0.8 s of sampling, and the plan beside it.

| | `--tables 50 --seed 3`, random packets traced | `--tables 400 --seed 0`, random packets traced | `--tables 400 --seed 5`, the earliest traced |
|---|---|---|---|
| HTTP: plan, no change | 0.06 0.05 0.05 | 1.02 0.65 0.73 | 0.78 0.76 0.67 |
| HTTP: the same with 50 tests | 0.28 0.12 0.13 | 1.10 1.29 1.02 | 1.12 1.06 1.14 |
| HTTP: plan that fails its tests | 0.13 0.12 0.12 | 0.53 0.65 0.67 | 0.39 0.48 0.58 |
| HTTP: plan of the edit | 0.09 0.09 0.10 | 1.90 2.05 1.65 | 1.64 1.61 1.38 |
| HTTP: replay of 10,000, no change | 1.16 1.13 1.18 | 4.60 1.86 2.04 | 1.78 1.52 1.52 |
| HTTP: replay of 10,000, the edit | 1.87 1.60 1.81 | 2.73 3.50 3.87 | 2.08 2.59 1.97 |
| HTTP: trace of a file | 0.11 0.10 0.10 | 0.37 0.47 0.45 | 0.22 0.24 0.16 |
| HTTP: explanation of a file | 0.11 0.10 0.11 | 2.82 2.77 3.05 | 1.39 1.27 1.46 |
| `tasuki test` | 1.09 1.01 1.03 | 1.39 1.31 1.35 | 1.38 1.42 0.97 |
| `tasuki plan` | 0.94 1.34 0.84 | 4.31 3.88 4.00 | 3.79 4.76 3.24 |
| `tasuki plan --replay` | 3.21 3.13 3.08 | 5.05 4.88 4.61 | 3.23 3.88 3.40 |
| `tasuki trace FILE` | 0.96 0.87 1.25 | 1.55 1.53 1.56 | 0.88 0.81 0.82 |
| a guarded bad edit: the command; the bad version live (one run) | 6.8; 1.7 | 14.7; 4.5 | 12.3; 4.5 |

## Details that trying-an-edit.md leaves out

These hold as of 0.7.0.

### How long they take

`python -m benchmarks.api.trying --pps 15000 --seed 5` has a program of about 400 tables. These are three runs, with the whole cluster on 3 cores of a busy machine.

| | over HTTP | by the command |
|---|---|---|
| 50 tests | 0.3 to 0.5 s more than a plan without | `tasuki test`: 1.0 to 1.4 s |
| a plan of an edit | 1.4 to 1.6 s | 3.2 to 4.8 s |
| the same, with a replay of 10,000 packets | 2.0 to 2.6 s | 3.2 to 3.9 s |
| a trace of a file | 0.2 s | 0.8 to 0.9 s |

Under a guard, a bad edit of that program was live for 4.5 s, the undo's own rollout included.

### A replay

- A cause is the line after which the two versions no longer agree, on the steps or on any field that both have. Up to 200 packets are traced
  to find causes, and fewer in a large program. They stand for others that change in the same way, and such a share is shown as "about". A rare cause can hide behind a common one with the same effect.
