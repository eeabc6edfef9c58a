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

## What is left

- Time grows no faster than the rows, but an edit's still grows with them. Its document, catalog and banks are copied to workers and
  stored whole, and a switch loads a changed bank whole. At ten million rows each compilation took 20 to 30 s, which is every chunk
  read again: they are more than a worker's memo keeps.
- Blobs are stored one put at a time, which is the likely cause of the neighbour's wait. That was not traced.
- A new host of written rows replays the log after its outage, at 1.6 µs a row.
- One write did not change. It was not profiled.
- `simple_switch_grpc` was not at hand, and so was not measured.
