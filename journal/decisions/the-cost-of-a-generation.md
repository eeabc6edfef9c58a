# The cost of a generation

Sixty edits at once took 9 s on `kestrel` and a drain over 4 s, where instant nodes take 2.5 to 3. We sampled the stacks of every process by processor time, and timed the leader's steps, reports and calls.
Unless a figure says otherwise it is from one run on 12 cores of a machine whose load was above 100, where all work takes up to twice as long.

## Where the time went

The first profile showed a burst of 22 s whose phases added up to 2.5 s. The benchmark's client was making its bodies inside the timed window. With that mended:

| the leader's samples | in a burst | in a drain |
|---|---|---|
| the planner's steps, without tallies | 16% | 26% |
| reports: reading, decoding and observing | 9% | 14% |
| reports into tallies | 5% | 8% |
| encoding saves | 2% | 3% |
| configs: deriving each node's share | 2% | 4% |
| configs: the rest, and sending | 4% | 7% |
| the store's gRPC client | 11% | 4% |
| the gate and what it reads | 9% | 8% |
| HTTP; sending jobs to workers | 7%; 6% | under 2%; 6% |
| Python's collector, within all the rows above | 6% | 6% |

In a drain a generation also cost about 0.5 s in nodes and 0.1 s in controllers. Those run on many cores, and their profiles are flat.

**The roofline.** With warm caches a report costs the leader 11 µs. In a running cluster it costs about ten times that, in the same code. A generation has about 100 configs and 130 reports,
so the floor is a few milliseconds, and we take most of the rest to be cache misses. Only less work helps then, and no one piece is large.

## What each change gains alone

| change | measured by | before | after |
|---|---|---|---|
| Young objects are collected every 50 ms (`control/collecting.py`) | longest pause during single edits; in a burst | 81 to 95 ms; 349 ms | 9 ms; 128 ms |
| | the collector's share during single edits, which is the price | 3% | 6% |
| Reports and tallies are structs | one report from decoding to the encoded tally, warm; that tally's size | 21 µs; 227 B | 11 µs; 45 B |
| Only a report that completes a phase wakes the planner (`rollout/milestones.py`) | steps for a generation that change nothing, besides ticks | 16 | 7 |
| Early banks are parsed during the outage. Configs leave before the next step, with their programs. Not measured apart. | install; flip, medians | 90 ms; 71 ms | 58 ms; 51 ms |
| Waiting puts of blobs are one group | writes for 20 puts at once. Before, a put in a burst waited 946 ms at the median. | 20 | 1 |
| Counters of many deployments share a save | saves that no step made, in 30 s with 60 tenants on 64 switches | 317 | 75 |
| The leader writes a heartbeat only after a pause; keepalives build no socket object | not measured | | |

## All together

`benchmarks.main_job kestrel --seed 31 --edits 10 --gap 0.7 --pps 500 --burst --drain random --kill-leader`, on 32 idle cores, alternately. The later commit also has the native gate, and changes to the planner and the placers.

| | 89865d19 | 27d420b8 | target |
|---|---|---|---|
| slowest of 60 at once, s | 9.0, 9.7, 9.8 | 8.1, 7.5, 7.2 | 3 |
| CPU s of that burst: all; the three orchestrators | 221, 209, 231; 13.4, 13.2, 14.1 | 181, 166, 169; 11.3, 10.6, 10.9 | |
| a drain of 80, s | 3.9, 4.4, 4.3 | 4.0, 3.1, 3.1 | 2.5 |
| install of a single edit, median ms | 91, 75, 97 | 58, 59, 55 | 35 |
| flip, median ms; slowest | 21, 29, 39; 62, 36, 99 | 24, 21, 21; 31, 41, 33 | 20 |
| worst bytes added; packets lost | 10; 0 | 10; 0 | |

**The burst and the drain still miss.** The orchestrators spend 180 ms for each edit of a burst, all their other work included. And 170 s of processor time take 5.3 s on 32 cores, however fast the leader is: workers use 60 s, switches 42 and loaders 35.

## Options not taken

| option | the most that it could gain | why not |
|---|---|---|
| Controllers derive the configs from one message | 6% of the leader in a burst and 11% in a drain, less the encoding of that message | Controllers would need most of the state, and a copy of the rules for closed and fenced routes. |
| One answer from each controller | the steps that change nothing | The leader skips those by itself. It needs each node's balances to count losses. |
| Counts stored apart from the plan | 2 to 3% | A closing and the tallies that justify it must be stored together. |
| `grpcio` for etcd | 0.25 ms of the thread for a call instead of 0.65, so 6 ms an edit | It brings threads into processes that fork, and other rules for reconnecting. Worth another look. |
| Huge pages for the leader's heap | 2 to 15% in `benchmarks.creep.scale` | Within the noise of one run. It needs `PYTHONMALLOC=malloc`. |
| A channel decodes all that one read brings | 0.5 µs a message, measured | Too little. |
| No report of a new revision alone | a tenth of the reports, estimated | The leader reads from a node's revision that it has lost a register's generation. |
