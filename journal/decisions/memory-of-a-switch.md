# What a switch process weighs

Since then nodes [share their parent's pages again](sharing-pages-again.md), which ends most of what this entry could not.

**The target** is 15 MB (PSS) for an idle switch. Nodes are forked from one parent that has imported everything, so
what counts is the pages that a child writes to, and in CPython merely using an object writes to its page.

| Kestrel, 1,200 switches | median | mean | most | over 15 MB |
|---|---|---|---|---|
| empty, first version | 9.7 | 9.7 | 10.2 | 0 |
| empty, without resolver threads (2385c64) | 8.4 | 8.4 | 8.9 | 0 |
| idle, holding 59 deployments between them | 13.6 | 12.0 | 15.9 | 157 |

The first version had five threads in every node, although our code starts none that last. Given a host name, even
a numeric one, uvloop resolves it in libuv's pool, and the pool's four threads stay. Binding the socket ourselves
removed them.

**A miss** (until [the loader](#what-a-program-costs-and-the-loader)): the switches that hold most end up to 0.9 MB over. A switch's first program adds about 3 MB, and a second
of the same size 0.3 MB. So it is not the program that weighs, but the pages first touched and the peak of parsing,
which the allocator keeps. Tried, on a single fork or on the `medium` preset:

| | saved |
|---|---|
| filling the holes in the parent's memory pools before forking | nothing |
| one malloc arena | nothing |
| loading a program once in the parent | 0.4 MB |
| `malloc_trim` after each load | 0.5 MB |
| running a whole node once in the parent | 1.4 MB |

None is kept. Each ties the product to one allocator, or to a rehearsal that must mirror the real start-up, for a few
percent of a sum that is within its target. One run each, on a shared machine.

## Why it kept growing

In an hour's soak on kestrel the switches went from 16.2 to 19.9 GB, and the endpoints from 4.3 to 5.3. That is about
the same for each process, and endpoints hold no programs, so programs were not the main cause.

We looked in two ways. Four nodes in one process went through hundreds of generations, banks, dead sessions, takeovers
and reprogrammings under `tracemalloc`, with the collector off. And in a running soak each node was signalled to count
its objects before and after a full collection. After 21 minutes **hardly any node had ever run a full collection**.
Python's first comes after some 85,000 more objects are made than freed, and a switch has 6,000 of its own.

| found | size | now |
|---|---|---|
| A lost gRPC connection is a cycle. Each change of leader or controller left one in every node. | about 50 kB each; most of the 1,900 to 3,200 dead objects in a node | Nodes collect early, with thresholds of (300, 0, 0). |
| grpclib keeps up to ten lost connections alive besides. | | It keeps one. |
| A removed generation and its entries point at each other, and kept their banks and workspaces mapped. | 11 dead for 1.6 live in a switch | `remove` breaks the cycle. |
| h2 remembers how a connection's last 65,536 calls ended. | 100 bytes a call, at both ends | 256 calls. |
| A direct counter kept the counts of every bank, and every match, that its segment ever had. | found by reading | Only cells that have counted outlast their bank. |
| A node kept, and reported, the counts of deleted deployments for ever. | found by reading | Its next config names them, in `forget`. |

The same soak (`--pps 500 --gap-s 5 --seed 911635`), one run each on a virtual machine of 8 cores, sampled each minute.
"Loaded" switches are those over 12.4 MB: in practice, those that have ever held a program.

| minute | 3 | 12 | 20 | 29 |
|---|---|---|---|---|
| all endpoints, GB: before (de0645f) | 4.03 | 4.42 | 4.62 | |
| after (ade256c) | 4.04 | 4.10 | 4.12 | 4.18 |
| all switches, GB: before | 15.2 | 16.4 | 17.0 | |
| after | 15.1 | 15.7 | 16.0 | 16.5 |
| mean loaded switch, MB: before | 14.6 | 15.3 | 15.7 | |
| after | 14.5 | 14.7 | 14.9 | 15.3 |
| loaded switches, after | 746 | 812 | 836 | 898 |

**A first verdict of "level" would have been wrong.** From minute 22, one node after another jumped by 1.4 MB, with no
more objects than before. Its page map showed a new block of 1,880 kB in place of a shared one of half that size: the
interpreter's table of interned strings. `pace.py` made two `Path`s for each look at the machine's load, `pathlib`
interns their parts, and a slot of that table is not used again until the table is rebuilt. So each node slowly copied
the table, and then doubled it. Since e789969 the paths are made once, and generations, dead sessions, takeovers and
reprogrammings of a test program add no slots at all. The soak above is from before that.

That run, of 32 minutes at a load of 12 to 41, broke two promises. Six packets of one deployment were lost more than 1 s
after a single failure, although they had a path. And five deployments' counts were behind for a few readings, by up to 9.7 s.

**What still rose.** A switch's first program cost it 5 MB for good, and edits and drains keep bringing segments to
switches that had none. Of a loaded switch's 15.5 MB, 13.2 were pages of the parent that it had written to, and no
allocator gives those back. This ends when every switch has been loaded once, at about 18 GB.

**The price** of collecting early is more pauses after a large bank is loaded. With 60,000 entries, four loads cost ten
pauses of 23 to 83 ms, where they had cost six of 53 to 257 ms (CPU time, one run, on a crowded machine).

**Wrong guesses.** The native engine leaked nothing, and the number of open descriptors stayed level. We also
suspected the allocators, and tried them again on `small` under edits, for the median switch's private memory:

| | MB |
|---|---|
| as it is | 12.9 |
| a collection and `malloc_trim` after each load | 12.6 |
| that, and one malloc arena | 12.6 |
| the holes in the parent's pools filled | 13.1 |
| `PYTHONMALLOC=malloc`, with the trim | 15.0 |

Again none is kept. A dead session seems to leave three small objects, made inside the event loop, which we did not trace.

### What a program costs, and the loader

A full soak still showed switches growing by 0.6 to 0.9 GB an hour. So we sampled each switch of kestrel beside its count
of reprogrammings. One that had never been loaded weighed 9.5 MB. After one load it weighed 15.2, after two 15.8 and after
three 16.3, and an emptied one still weighed 15.2. In ten minutes 167 more switches got their first program, which at
5.7 MB each is most of the 1,133 MB gained.

We then replayed recorded pipelines and banks (96 and 51 kB at the median) on one switch under a real nursery, and compared
its private pages with the parent's. **Nearly all were pages of the parent**: of the 9.6 MB that 60 loads added, 0.2 were new
memory. Parsing allocates in the holes of the parent's pools and writes to the counts of all that it uses. Each larger
program reaches further, and such a page is never shared again. So there was no leak to find.

| private MB of one switch | new | 1 load | 10 | 60 | emptied |
|---|---|---|---|---|---|
| as it was | 8.4 | 14.7 | 16.3 | 17.9 | 17.9 |
| the decoders' types prepared in the parent | 8.3 | 14.3 | 16.0 | 17.6 | 17.6 |
| six loads rehearsed in the parent | 9.4 | 16.0 | 16.8 | 18.2 | 18.2 |
| `PYTHONMALLOC=malloc`, the parent's holes filled, a trim | 9.2 | 15.2 | 17.5 | 18.3 | 18.2 |
| parsing in a fork, and a trim | 8.6 | 11.3 | 12.4 | 12.8 | 12.6 |
| **that, and one malloc arena** (5c6366b) | 8.5 | 11.1 | 11.8 | 12.0 | 11.8 |

Rehearsing made it worse, probably by leaving more holes. With the fork, filling the parent's pools saved nothing, and
filling its C heap too a constant 0.5 MB. Neither is kept.

So a switch now keeps documents and compiled words, and a *loader* parses: a fork that lasts for one change
(`emulator/device/aside.py`). On kestrel, with the same seed and `--pps 500 --phases switches control together`:

| minutes after the deployments were loaded | 0 | 2.5 | 5 | 7.5 | 10 |
|---|---|---|---|---|---|
| all switches, MB: before | 15,507 | 16,107 | 16,419 | 16,519 | 16,640 |
| after (5c6366b) | 12,765 | 13,105 | 13,362 | 13,454 | 13,516 |
| switches over 15 MB: before | 325 | 446 | 522 | 554 | 575 |
| after | 0 | 0 | 0 | 0 | 0 |
| never loaded, after | 414 | 352 | 282 | 259 | 227 |

One run each, on a shared machine at loads of up to 270, and other changes lie between the two commits.

**It is smaller, but ten minutes do not show it level.** A first program now adds about 1.6 MB to a switch of that cluster,
and a second 0.15. Switches that were never loaded also crept up, from 9.6 to 10.3 MB and slowing, as they did before
(9.5 to 10.0). We take that for code run for the first time, and did not trace it. A client that reads a switch's tables
over P4Runtime makes it parse for itself, presumably at the old cost.

**The price is time**, as each loader must fork and copy the pages that it writes to. Times are a client's, without the outage,
on a shared machine:

| ms | before | after |
|---|---|---|
| a switch's first pipeline and its bank (two runs) | 88, 79 | 97, 104 |
| a later one, median of ten (two runs) | 45, 63 | 97, 110 |
| a bank alone, for which the program is parsed and compiled again | 21 | 116 |

A few lasting loaders for each machine would avoid the fork and keep their caches. We did not build them: they would need
supervising, and one tenant's large bank would hold up other switches.

### The control plane

The soak had called it level only because it kills the leader every minute or two. With one leader throughout
(`medium`, `--phases switches --gap-s 0.5`, a shared machine), the three orchestrators went from 573 MB in the second
minute to 799 in the eleventh. They now go from 493 to 522.

- Caches of 512 results kept as many dead releases and generations alive: the leader had 371 objects for generations,
  and now has 22. A result now goes when its subject does (`rollout/facts/caching.py`).
- Each view of the network was a cycle, through its own cache of distances. The leader held 245 dead ones.
- The leader cached up to 512 MB of content, needed or not, and each controller 64 MB. They now keep what releases
  name, and 8 MB. A deposed leader now collects its term.

On kestrel with one leader for 19 minutes (0f91024, `--phases switches --gap-s 2`), by fifths, the orchestrators with their
solvers took 2.00, 2.07, 2.10, 2.13 and 2.13 GB, and the controllers 931, 948, 958, 965 and 970 MB. The supervisor stayed at
62 MB in every run.

### What a dead orchestrator left behind

Its pools' semaphores stayed in `/dev/shm`, and the fork server's folder among the temporary files. Python has a helper
process that removes the first, but the nursery killed the whole group with SIGKILL, helper and all. It now sends SIGTERM,
which only the helper ignores, and gives each such child a temporary folder that it removes. The first version of that
made a socket's path too long under a long `TMPDIR`, and left the folders if the nursery got SIGTERM too.

## What the loader costs, found in review

The machine was shared and heavily loaded, so times are CPU times.

- **An edit of entries takes about four times the CPU.** On eight of nine kestrel segments, loading a second bank took
  10 to 22 ms in the switch, and takes 54 to 92 ms with a fresh loader (medians of three; ratios from 3.4 to 8.5). On the
  ninth, a tiny one, 1.6 ms became 29 ms. That suggests 25 ms for the fork itself, in the test process. The rest is parsing and compiling the program
  again, and parsing the old bank again.
- **Reads could get a switch fenced.** Each read parsed in a thread of its own, and reading takes no secret. A hundred reads
  at once of a switch with 4,000 entries took it from 47 MB to 421 MB, and its neighbour fenced it. Now readers parse one at a
  time: the same reads peak at 54 MB, and nothing is fenced.
- **A loader that hung held up every later change for ever.** A step is now ended after two minutes.

On 8 cores, where the fork competes with 1,620 nodes, it shows. Three machines each ran all four, with
`check_live.py edits drain:random`:

| seconds | 60 first deployments | drain of 80 |
|---|---|---|
| before (bf905a9) | 61, 59, 60 | 24, 31, 28 |
| with tidying and the store's changes (77ba180) | 53, 61, 61 | 29, 30, 30 |
| with the loader, which waits 1 s for the banks (96c1c9b) | 66, 70, 62 | 31, 42, 40 |
| **it waits 6 s**, and the loop counts each link | 58, 62, 60 | 34, 34, 42 |

So a drain on a starved machine is still about a quarter slower. We kept the loader for 3 GB less, and for a sum that stops growing.
