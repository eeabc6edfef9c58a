# A second generator, as a guard against overfitting

**The problem.** The compiler and the search were tuned on the workloads that come with the outside checks, and on a
corpus of real programs. On the first, the worst program of `kestrel` adds about
7 bytes. That could be the method's merit, or the shape of one generator. The product also needs workloads of its own.

**What was built.** `tasuki workload` draws programs shaped like a data-centre switch's: IPv4 and IPv6 arms, host
tables that fall back on prefixes, branches three deep, tunnels and tags removed and added, counters on many tables,
sketches, and a few temporaries that the whole program reuses. It was written without reading the other generator.

Entries must be hit, or a wrong split shows in no packet. Learning them by tracing packets takes a run of the
interpreter for each table, as each new entry changes the keys after it. Instead every field has a domain of a few
values, from which entries, action arguments and packets all draw. In eight programs of 200 tables, 17 packets hit
102 to 133 of the 153 to 180 tables with keys. The first and the last table each sign the packet with their version,
so a mix of versions shows after any edit.

Groups of several members behind a selector were in at first, and ran with no wrong packet on a live cluster.
check_plan.py cannot give them to simple_switch, so groups now have one member.

**What it showed.** All on a heavily shared machine, with `tasuki place` on 2 or 3 cores.

| preset | placed | worst bytes | bytes by traffic | faults in check_plan.py, with simple_switch |
|---|---|---|---|---|
| wan | 8 of 8 | 13 | 7.9 | 0 |
| mixed | 10 of 10 | 17 | 7.6 | 0 |
| medium | 14 of 14 | 22 | 12.8 | 0 |
| kestrel, seed 1 | 60 of 60 | 27 | 13.6 | 0 |

I expected wrong packets or refusals from the header changes, and there were none. But these programs cost about
four times the bytes, so 7 is a fact about those programs. 27 is still well within 48. The lower bound on seed 0 of each
preset was the bare tag, so it says nothing of how good these splits are.

**Bytes crept, and the background search did not win them back.** `benchmarks/main_job.py wan --edits 36 --settle 130`
ended at 64 bytes in all, against 59 from scratch, and the 130 s of rest gained nothing. Offline, one program stood at
17 carried bytes. Improving it for 15 s gave 16, while 3 s from scratch gave 11, 13 and 11 with three seeds. The
improving search started from the last split, and paid for leaving its segments.

The 22 programs of `wan` and `medium`, after all their edits, by processor time:

| | bytes in all | segments |
|---|---|---|
| as the edits left them | 248 | 85 |
| from scratch, 3 s each | 241 | 77 |
| improved for 8 s, all of it from the last split | 240 | 83 |
| improved for 8 s, a quarter from the last split and the rest from scratch (kept) | 233 | 77 |

Seeds still differ by several bytes on the larger programs, so the search has not converged on this shape.

**It is still a miss on a live cluster.** The same command with `--settle 140`, after the change, went from 66 bytes
to 63 and from a worst of 16 to 13. From scratch was 58, so it ended 8.6% above, where the target is 5%. That was one
run, at a load average far above the cores, which cuts short any search that is timed by the wall clock.
