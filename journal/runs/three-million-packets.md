# Three million packets a second

`benchmarks.packets.line_rate` on `kestrel`, with seeds that nothing was tuned on, on a virtual EPYC of 32 cores that ran nothing else.
"Stolen" is how long its cores waited for their host in a whole run. No packet was wrong in any run, or unexplained in any that was finished.

## The native gate alone

Before is 020c0dfb and after is 4dced2d2, both as they were before the vector engine was merged. They ran alternately:
`--ramp 3000 3000000 --pps 3000000 --seconds 30 --edits 10 --drain random`.

| | before | after |
|---|---|---|
| stolen, s | 2, 197, 3 | 178, 86, 1 |
| cores of the switches at 3,000 packets a second | 5.3, in the one run that showed it | 1.7, 1.6 |
| of the whole cluster, without the generator | | 2.5, 2.4 |
| nodes' Python while steady at three million | 6.9 to 8.3 | 1.5 to 3.2 |
| median delay while steady, ms | 66 to 262 | 28 to 46 |
| lost | 13%, 22%, 18% | **23%**, 6.5%, 5.8% |
| median edit, s | 3.4, 3.9, 6.3 | **12.5**, 2.2, 1.9 |
| slowest edit, s | 7.6, 7.9, 16.5 | **33.0**, 9.7, 6.5 |
| the drain, s | 14, 13, 19 | **32**, 15, 11 |

The machine was still full, and lost packets even while steady. The first run afterwards collapsed in its drain: see [what a flip costs](../decisions/flips-at-line-rate.md).

## With the vector engine and cheaper flips

One run at f00d81bb, with 150 s stolen: `--pps 3000000 --seconds 45 --edits 15 --drain random`. A time limit cut it off after 41 s, so it has no figures for edits.

| | |
|---|---|
| lost | **14%**. All but 29 packets were shed at the ingress. |
| lost before the drain began | 6.6%, from a cold start |
| cores of the machine | 24 to 30 |
| nodes' Python: beside edits; in the drain | 2.6 to 3.3; up to 10.1 |
| median delay: beside edits; in the drain | 46 to 78 ms; 262 to 312 ms |
| the drain | 18.8 s |

This run shows no gain over the native gate alone, whose runs lost 6% with 1 s stolen and 23% with 178 s. A packet takes about 9 µs, against an estimated floor of 3.8.
The highest rate that loses none was not measured, nor were `--tangled`, full tables, five million a second, or kills at this rate.

## One stateful tenant

At 8282bd66, on 12 cores of a shared machine, once: `--tenant lb-00 --declared 2000000 --ramp 800000 1200000 1600000 2000000`.

| offered | carried | median delay |
|---|---|---|
| 0.8 million | all | 7 to 8 ms |
| 1.2 million | all | 10 to 12 ms |
| 1.6 million | 1.1 to 1.4 million | 55 to 262 ms |
| 2 million | 1.3 to 1.4 million | 28 to 33 ms |

The busiest switch's one thread is the limit, at 0.6 µs a packet. It took 1.0 before the vector engine, and the tenant then carried 0.85 million. All that was lost was shed at the ingress.
In another run, on cores so busy that only a quarter of the packets were carried, no node was fenced.
