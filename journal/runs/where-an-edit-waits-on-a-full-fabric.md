# Where an edit waits on a full fabric

304 switches, with about 90 tenants that take 80% of all SRAM, or 85% with repeated tables. Tenants have 16 to 400 tables and 2 to 64 ports. Large tenants edit most, and two edits in three rename tables, reorder them or rewrite the program.
The programs are the outside checks' generator's. `tasuki workload full-unequal` is the nearest preset. [The decision](../decisions/fewer-waves.md) has what each change gains.

## Real nodes

32 EPYC cores, etcd, 1,000 checked packets a second, and a seed that was never tuned on. 87 first versions came 60 at a time, and then 16 edits, 2.5 s apart on average. The two commits ran in turn.
The new one also has the changes that were merged beside these, to routes, the compiler and the leader's step. **No packet was lost or wrong in any run.** With 16 edits a median is rough, and the slowest is no p99.

| | b093a66b | now | target |
|---|---|---|---|
| stolen, core-s | 13, 1, 1 | 2, 2, 1 | |
| all first versions live | 28.3, 31.0, 26.7 s | 24.0, 21.9, 25.1 s | 30 s |
| their reprogrammings | 480, 551, 485 | 361, 362, 391 | |
| their detours and returns | 230, 352, 309 | 161, 163, 214 | |
| an edit: median | 4.7, 3.0, 4.0 s | **3.6, 3.6, 4.0 s** | 2.5 s |
| the slowest | 9.9, 7.9, 12.2 s | 5.9, 6.0, 7.4 s | 8 s |
| the edits' reprogrammings | 103, 76, 87 | **101, 107, 117** | |
| their detours and returns | 587, 387, 567 | **520, 619, 612** | |
| slow steps | 15, 11, 10 | 0, 0, 1 | |
| worst bytes | 10, 8, 14 | 6, 7, 7 | |

**The slowest edit meets its target. The median does not, and is within the old range.** The edits also took no fewer reprogrammings, and in two runs more.
The likely cause is that first versions are now packed more tightly, in more pieces. That was not traced.

The mean of each phase, in seconds:

| | read | split | place | drain | reprogram | install | flip |
|---|---|---|---|---|---|---|---|
| b093a66b | 0.28, 0.14, 0.16 | 0.35, 0.18, 0.29 | 0.83, 0.45, 0.52 | 1.01, 0.65, 1.27 | 1.55, 1.57, 1.66 | 0.41, 0.32, 0.26 | 0.37, 0.20, 0.26 |
| now | 0.20, 0.19, 0.23 | 0.22, 0.17, 0.23 | 0.60, 0.52, 0.72 | 0.86, 0.85, 0.79 | 1.00, 1.17, 1.31 | 0.22, 0.27, 0.30 | 0.17, 0.23, 0.20 |

The limit is 1 s, one reprogramming. During the edits the switches took 6 to 7 cores, the racks 1.5, the workers 1.7, and the controllers and the store 0.7 each.
The three orchestrators' main threads took 0.73 to 0.83 of a core, which is nearly all the leader's. About 20 cores were idle.

## What stands in the way

**The leader's one thread lays 33 to 39 generations for each edit, at 55 to 60 ms each.** So a detour, a flip and an acknowledgement each queue behind other deployments' routes.
In simulation the 1,414 generations of 40 edits were:

| | generations | their nodes |
|---|---|---|
| detours round a rack's switch | 435 | 25,700 |
| detours round a host | 176 | 6,300 |
| detours round any other switch | 204 | 7,900 |
| returns that give back a copy or a backup | 498 | 21,700 |
| other returns | 59 | 1,700 |
| flips | 42 | 1,400 |

Seven switches in ten have a rack, and three tenants of 64 ports cross most of those. Almost every generation is there to keep or restore a backup, so they cannot be put off.
What is left is a cheaper generation, such as one that changes only the nodes near the switch, and edits that load less. An edit that only renames or reorders tables still replaces each segment that has one of them.

## Simulated nodes

`benchmarks.control.fullness --edits 40 --gap 3`, from the same first versions. Its clock follows processor time on a shared machine, and the same code differed by up to a fifth between runs. The times are for edits of tables.

| workload | b093a66b: median, worst | now | generations | seconds that segments spent on one copy |
|---|---|---|---|---|
| as above, which the changes were tuned on | 4.3, 9.7 s; 3.8, 7.7 s | 2.4, 4.9 s | 1,723; 1,414 | 979; 542 |
| 90% full, with four ports at most | 3.2, 8.5 s; 2.7, 9.1 s | 2.5, 8.6 s | 2,080; 1,879 | 1,839; 1,522 |
| small tenants edit as often as large ones | 2.7, 3.8 s | 2.1, 3.0 s | 1,035; 831 | not measured; 200 |
| `full-unequal --seed 1` | 3.0, 7.4 s; 2.6, 7.4 s | 2.4, 6.4 s | 1,367; 1,097 | 539; 506 |

The mean edit of tables on the first of those, in seconds:

| | split and carve | place and rehearse | room or a turn | claiming | emptying | outage | install and flip |
|---|---|---|---|---|---|---|---|
| b093a66b | 0.35 | 0.25 | 0.11 | 0.98 | 0.62 | 1.30 | 0.40 |
| now | 0.37 | 0.14 | 0.07 | 0.04 | 0.63 | 1.16 | 0.17 |

The simulation promised more than real nodes gave. It leaves out HTTP, the decoding of reports and the search for better splits, and so its leader has more time.
The slowest edits rewrite a large program that must be carved, which takes a split and a carving of 1 to 1.5 s each, or follow the same tenant's last edit before its spares are loaded.
