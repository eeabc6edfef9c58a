# A million rows

`python -m benchmarks.writes.large_tables`, with etcd, on a Clos of four pods with 1 s of reprogramming and no traffic. Keys are random, and
a packet checks each step. Edits and drains are timed through the `tasuki` command, with the start of Python.
[The decision](../decisions/rows-in-chunks.md) has what each change gains alone.

## Before and after, at 80,000 rows

350361f3 and 9e6983db in turn, three runs each, on 32 idle cores of an AMD EPYC. Other work on the edit's path lies between the two commits too.

| seconds, or as stated | before | after |
|---|---|---|
| file: first version | 11.0, 10.6, 10.5 | 4.3, 4.1, 4.5 |
| file: edit of another table | 5.3, 5.6, 5.0 | 2.5, 2.4, 2.4 |
| file: edit of the large table | 8.6, 8.4, 7.8 | 2.6, 2.3, 2.2 |
| file: one more row | 7.1, 7.5, 7.9 | 1.4, 1.2, 1.3 |
| file: one more row, beside a write | 10.8, 11.3, 12.1 | 2.1, 1.3, 1.7 |
| file: first trace | 1.35, 1.64, 1.47 | 0.26, 0.25, 0.25 |
| file: drain | 3.7, 3.8, 3.8 | 2.6, 2.4, 2.2 |
| written: edit of the large table | 3.7, 4.0, 3.9 | 2.7, 2.8, 2.3 |
| written: drain | 4.3, 4.0, 3.8 | 3.1, 2.5, 2.5 |
| HTTP, thousand rows a second | 28, 29, 27 | 123, 170, 170 |
| P4Runtime, thousand rows a second | 12, 10, 12 | 118, 160, 152 |
| a time-out of 2 s | 6.0, 6.3, 6.2 | 2.07, 2.08, 2.07 |
| one write's p99, ms | 12.0, 13.9, 13.9 | 15.9, 13.0, 12.9 |
| a neighbour's worst edit beside the first version, against 0.1 to 0.5 alone | 1.7, 1.4, 1.6 | 1.0, 1.0, 1.1 |

The batches are only eight of 5,000 rows each, so their rates include filling the pipeline. A million rows were to follow in the same
runs, but their time limit was too short, and no figure came of that.

## Larger tables

One run each, with the whole cluster and the clients on three cores of a busy 2.1 GHz Xeon. The older commit refuses these files.

| seconds, or as stated | 1,000,000 in a file (abbde141) | 1,000,000 written (abbde141) | 9,990,000 in a file, sharded (9e6983db) | target at a million |
|---|---|---|---|---|
| first version | 9.3 | | 83 | |
| edit of another table | 3.4 | 2.4 | 40 | 2 |
| edit of the large table | 3.6 | 5.4 | 42 | 2 |
| one more row; beside a write | 4.6; 8.6 | | 59; 79 | |
| drain of a host | 3.1 | 5.5 | 5.5 | 3 |
| first trace; the next | 0.67; 0.08 | 0.31; 0.04 | 26; 4.6 | 0.5 |
| HTTP; P4Runtime, thousand rows a second | | 52; 105 | | 200 |
| a time-out of 2 s | | 2.13 | | |
| one write's p99, ms | | 23 | | 5 |
| `entries list` | | 9.1 | | |
| a neighbour's worst edit meanwhile | 1.3 | 1.0 | 14.5 | 0.15, as alone |

An earlier run, on a quieter machine, had 121 and 131 thousand rows a second.

## What was left then

- Time grows no faster than the rows, but an edit's still grows with them. Its document, catalog and banks are copied to workers and
  stored whole, and a switch loads a changed bank whole. At ten million rows each compilation took 20 to 30 s, which is every chunk
  read again: they are more than a worker's memo keeps.
- Blobs are stored one put at a time, which is the likely cause of the neighbour's wait. That was not traced.
- A new host of written rows replays the log after its outage, at 1.6 µs a row.
- One write did not change. It was not profiled.
- `simple_switch_grpc` was not at hand, and so was not measured.

## After rows gave way to edits

f2a9dd61 and 89865d19 in turn, three runs each, with a million rows. The three clusters of `large_tables --only file`, `--only written` and `learning` ran side by
side, each on ten or twelve cores of an idle EPYC. Other work lies between the two commits too. [The decision](../decisions/rows-stay-in-the-leader.md) has each change alone.

| seconds, or as stated | before | after | target |
|---|---|---|---|
| file: first version | 10.5, 7.9, 7.3 | 7.2, 6.9, 7.0 | |
| file: edit of another table, in the cluster | 2.18, 2.00, 1.88 | 1.72, 1.60, 1.67 | 2 |
| file: edit of the large table, in the cluster | 3.62, 2.90, 2.88 | 1.79, 1.85, 1.80 | 2 |
| the same, by command | 5.5, 4.3, 4.1 | 3.1, 3.3, 3.0 | |
| file: one more row | 4.6, 3.5, 3.4 | 2.5, 2.7, 2.6 | |
| file: first trace | 1.04, 0.80, 0.74 | **0.61, 0.75, 0.68** | 0.5 |
| file: the next trace | 0.12, 0.09, 0.09 | 0.03, 0.02, 0.03 | 0.5 |
| file: drain, by command | 3.6, 3.1, 3.2 | 2.7, 2.8, 2.8 | 3 |
| written: edit of another table, in the cluster | 1.27, 1.22, 1.21 | 1.22, 1.21, 1.25 | 2 |
| written: edit of the large table, in the cluster | 4.09, 3.43, 3.45 | **2.33, 2.38, 2.48** | 2 |
| written: drain, by command | 4.8, 3.9, 3.9 | **3.1, 3.1, 3.3** | 3 |
| HTTP, thousand rows a second | 165, 192, 221 | 213, **199**, 210 | 200 |
| P4Runtime, thousand rows a second | 104, 158, 185 | **164, 176, 192** | 200 |
| one write's p99, ms | 13.4, 11.6, 11.3 | **11.1, 12.0, 12.2** | 5 |
| learnt of 200,000, at 20,000 a second | 26,368, 27,400, 27,588 | all, all, all | all |
| a neighbour's median edit alone, ms | 104, 95, 88 | 104, 91, 96 | |
| beside a load | 290, 257, 253 | **136, 130, 167** | as alone |
| beside learning | 128, 112, 104 | **163, 159, 172** | as alone |
| beside traces of written rows | 130, 112, 106 | **132, 125, 137** | as alone |

The rates of batches did not change beyond their spread. One write is a commit of etcd and two round trips to switches, and its profile is flat.

One later run of b0eb7a2d, on twelve cores of the Xeon, had 256,000 rows a second over HTTP and 192,000 over P4Runtime. A neighbour's median and worst edits were
90 and 202 ms alone, 99 and 151 ms beside a listing, and 93 and 326 ms in the minute after it, when the log was due for compaction.

With 400,000 rows, the leader was killed 1.5 to 6 s after the start of five edits that each branch the log. Every row was there afterwards.

## A gateway and a load balancer on kestrel's fabric

Both at once, on 1,200 switches with etcd and twelve cores of the Xeon. The gateway had a million routes and two million mappings from a file, and the load
balancer ten million connections with time-outs, over P4Runtime. Each got 1,000 packets a second of 300 random flows, a tenth of them with no row, through three writes, two edits,
a drain and a crash of a shard's host. Each packet was compared with the unsplit program at a revision that it could have met. One run of each commit.

| | acd69001 | 1f3f2cc2 |
|---|---|---|
| packets; wrong; twice | 117,538; 0; 0 | 75,960; 0; 0 |
| lost before the crash; at it | 0; 31 | 0; 20 |
| undelivered packets that were not counted | 0 | 0 |
| bytes added: gateway; load balancer | 6; 2 | 6; 2 |
| the gateway's first version; its first write | 41 s; 15 s | 29 s; 4.8 s |
| connections loaded a second | 75,000 | 85,000 |
| the gateway's two edits, by command | 10.7 s, 8.1 s | 6.9 s, 3.9 s |
| the load balancer's | 3.3 s, 1.3 s | 3.2 s, 1.5 s |
| drains, by command | 3.3 s, 5.0 s | 3.1 s, 3.9 s |
| traces | 0.8 s, 0.14 s | 0.34 s, 0.09 s |
| the leader's memory | 6.9 GB | 7.8 GB |

In the second run the last 160,000 connections were learnt from digests, offered at 20,000 a second. No digest was lost, and 155,022 had come 9.6 s after the start.
After each run `simple_switch` was given the small tables and the rows that those flows meet, and gave every flow the same frame or drop.
`simple_switch_grpc` was still not at hand.

## Details that large-tables.md leaves out

These hold as of 0.7.0.

### How long it takes

`python -m benchmarks.writes.large_tables` and `learning`, with a million rows, etcd and 1 s of reprogramming, each on ten or twelve idle cores of an EPYC.
Each figure is the worst of three runs. [results.md](../../docs/reference/results.md) has another run, with a slower drain and write. A command takes about 0.9 s of its time to start.

| | rows from a file | written rows |
|---|---|---|
| a first version, by command | 7.2 s | |
| an edit of another table, from its submission; by command | 1.7 s; 3.4 s | 1.3 s; 2.3 s |
| an edit of the large table, the same | 1.9 s; 3.3 s | 2.5 s; 3.4 s |
| one more row in the file, by command | 2.7 s, or 4.0 s beside a write | |
| a drain of a host, by command | 2.8 s | 3.3 s |
| a leader's first `trace`; the next | 0.75 s; 0.03 s | 0.19 s; 0.03 s |
| rows a second over HTTP; over P4Runtime, with time-outs | | 199,000; 164,000 |
| one write's p99 | | 12 ms |
| learning 20,000 connections a second: learnt; p99 until live | | all; 1.2 s |

With five million rows in a file, on three busy cores, an edit of code took 10 s and the first trace 5 s. A leader that holds 13 million rows takes 8 GB.
