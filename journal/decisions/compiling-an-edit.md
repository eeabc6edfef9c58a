# Compiling an edit

An edit should be live 0.3 s after a switch's own second, which leaves about 100 ms for all that comes before placement. A worker took 490 ms on `kestrel`,
870 ms on tangled programs and 1.7 s on chains from p4c. An edit of entries alone took 240 to 300 ms. **That aim is missed: an edit of tables still takes 210 to 330 ms.**

## Where the time went

These are mean milliseconds of processor time from a sampling profiler, over 47, 28 to 49, and 25 edits of tables. The machine was shared, and repeated runs differ by a fifth.
The last column is from other chains of the same workload, whose edits needed more search.

| step | `kestrel`: before | after | tangled: before | after | chains: before | after |
|---|---|---|---|---|---|---|
| read the document, load the program | 50 | 31 | 70 | 39 | 30 | 20 |
| rows: load, banks, catalog, trial | 80 | 41 | 93 | 48 | 110 | 35 |
| verify, and try it unsplit | 24 | 7 | 38 | 10 | 18 | 8 |
| lower and abstract | 119 | 71 | 207 | 98 | 475 | 334 |
| lay out cuts | 31 | 8 | 70 | 25 | 460 | 165 |
| the rest of the search, and packing | 62 | 22 | 100 | 57 | 225 | 260 |
| write all segments | 96 | 25 | 179 | 40 | 214 | 91 |
| load the changed ones on trial | 32 | 20 | 95 | 44 | 287 | 232 |

No function had a tenth. So there was no one thing to mend, and each change below was aimed at one line of the profile.

## What each change gains by itself

Each figure is the part of the profile that the change touched, before and after its commit. On `kestrel` every segment, bank and catalog of all 84 edits stayed the same to the byte.

| change | commit | gain |
|---|---|---|
| Values are `Record`s and not frozen dataclasses: 64 ns to make, not 500. | ebdc2a80 | Constructors 47 to 11 ms. |
| Code is written as text, and not as dictionaries that are then encoded twice. | ebdc2a80 | 33 to 14 ms, with the row above. |
| Plain assignments are read by a short way. | ebdc2a80 | Loading 27 to 11 ms, with the first row. Every switch's loader runs the same code. |
| An action works out once what it touches. | ebdc2a80 | `needs_of` 29 to 15 ms. |
| A cut's bound comes from a solver of our own. | b7e0dd75 | 0.82 to 0.11 s for ten models of a chain, and 0.08 to 0.01 s for three small ones. `kestrel`: layouts 21 to 9 ms. |
| Less repeated work in lowering, pricing and writing. | 781a296c | `kestrel`: lower and abstract 90 to 76 ms, writing 55 to 45. |
| Memos of rows. | e9380db3 | 62 to 41 ms. |
| Memos of written segments. | e9380db3 | 25 to 7 ms. |
| Memos of the program and the trial loads. | e9380db3 | Edits of entries: 180 to 89 ms. On chains, 176 to 40. |
| A split notes which segments were found to pack. | c2ee9724 | 23 ms on average. For one program in twelve, 300 ms of every edit. |
| A search lays out each cut once. | c2ee9724 | Not measured alone. |
| A worker collects garbage after 0.1 s of idleness, and not 0.5 s. | | Not measured. A collection takes 60 to 70 ms after a tangled edit, and began just as an edit 1 s later was due. |
| p4c's numbers change no segment. | 4576d84e | See below. |

## p4c's numbers

We renumbered three compiled chains, and split each from its own last split. Of their 9 segments:

| what was renumbered | changed before | after |
|---|---|---|
| conditionals (`node_12`) | 3 | 0 |
| temporaries (`tmp_7`) | 9 | 0 |
| lines, which name the tables of bare statements | 8, and two chains gained 3 bytes | 0 |

The generator of chains never showed this, since its functions lie above the lines that it edits. Three things went by the numbers: the order of values on a cut,
the parser's own temporary, which every segment has, and the names of tables that use an array. `tasuki place` still keeps those last names, for whoever checks a plan against its source.
The plain split keeps the source's conditionals and temporaries, and p4c's `switch_N_table` has a key and so keeps its name.

## The memos

A step gives `recall` all its inputs, and gets its earlier result only if they are equal. Two traps: equal mappings may differ in order, which for a header's fields is the layout,
and equal rows may differ in their idle time-outs. `test_a_memo_misses_no_slight_edit` has both. The memo of a program of some 350 tables took 15 MB, and a tangled one 18 MB.

What packs is noted in the stored split and not in a memo. A deployment's first edit usually meets another worker than its first version did, and those edits would have set the p99.

## What failed, or was not built

- **Our solver alone** (b7e0dd75). On switch.p4 some searches were cut short, and halving the gap gave 586 bits where CP-SAT gave 530. Since 59a3e5d5 those go to CP-SAT,
  and all 26 models of a search got the bounds that they had before.
- **A wrong guess: that pickling matters.** 2.5 MB to a worker and back takes 3 to 6 ms, of which 2 are the leader's. Larger socket buffers gained nothing.
- **The system's allocator** in place of Python's: 275 ms for 235.
- **Ending an edit's search sooner.** The slowest edits are those that win bytes back: 7, 7, 7 and then 6 bytes, or 15 and then 7. That is not to be traded.
- **A shorter first search.** For 12 programs, with 0.3, 1 and 3 s: `kestrel` 20, 14 and 12 bytes, in 0.6, 0.7 and 1.0 s each; tangled 77, 77 and 60 bytes, in 0.8, 1.0 and 2.4 s. It stays at 3 s.
- **Lowering by table** was not built. A term's number, label, support and rivals depend on all that was lowered before it, and later tables change the last three. No result of one table is a function of that table.
- **Skipping a segment by a fingerprint of its part** was not built. It would save about 10 ms, and an input that it overlooked would give a wrong segment. So each is emitted and compared.

## The roofline

One edit of `kestrel` must scan 0.8 MB of JSON (8 ms), and write, load and compile 1.3 segments (30 ms in Python). With the walk that is about 45 ms, against 230.
Most of the rest is some twenty passes over all 300 tables, at 10 to 60 µs a table each. To reach 100 ms takes one of two things: terms that are immutable and named by content, so that
lowering and pricing can be recalled by table, or those passes in native code.

## Old against new

`python -m benchmarks.compiler.edits` on new seeds of the outside generator, abd5c616 and 5cf41d25 in turn, three times, with 14 workers on 32 cores of an AMD EPYC.

| processor ms: median; slowest | old | new |
|---|---|---|
| `kestrel`, 184 edits of tables | 438, 412, 365; 1,309, 1,089, 876 | 332, 304, 213; 875, 755, 573 |
| 116 edits of entries | 254, 225, 212; 585, 532, 571 | 101, 99, 68; 179, 199, 197 |
| 60 first versions | 903, 913, 867; 3,202, 2,690, 2,763 | 886, 831, 689; 2,986, 2,668, 2,432 |
| tangled, 87 edits of tables | 978, 850, 795; 2,066, 1,616, 1,363 | 669, 592, 466; 1,217, 1,233, 1,314 |
| 63 edits of entries | 388, 324, 300; 1,091, 905, 763 | 112, 97, 77; 251, 250, 167 |

| bytes after the edits / from scratch; most that one program is above its own | old | new |
|---|---|---|
| `kestrel` | 59/60, 59/60, 59/60; 0, 0, 0 | 60/60, 60/60, 59/60; 1, 1, 0 |
| tangled | 154/171, 173/160, 152/164; 3, 8, 3 | 160/166, 157/164, 150/153; 8, 3, 3 |

No background search ran. Without it, a tangled program can stay more than 2 bytes above its own split, as it could before.

## The rules in detail

An edit's search starts from the last split. The whole program is lowered again, but only the segments that differ are encoded, packed and loaded on trial.

While one worker reads an edit and compares it with the last version, another has a **head start**: it loads, lowers and prices the program. The compiler takes that result only for an equal program.
There is no head start unless it leaves a worker idle, or for a document that is long enough to come in a file.

As soon as the search has ended, the worker writes the segments that seem to have changed, and sends the leader a **draft**. The leader places that, and has idle switches
reprogrammed. Meanwhile the worker writes the other segments, compares the plain split, reads the rows and loads everything on trial. Only this finished build is stored and acknowledged.
If it differs from the draft, it is placed anew. So a wrong row can be reported after idle switches have begun to load.
Four or more long segments are written and tried side by side, in up to seven forks of the worker.

There is no draft for a first version, an edit of entries alone, a program with shards or over 2 MiB of rows, a deployment that is paused or still rolling out, or a fabric with hardly an idle switch.

A worker keeps a **memo** for each deployment that it has compiled, and the leader sends the next edit there if that worker is idle. The memo has each table's rows, each segment's text and
trial load, and the program itself for an edit of entries. It changes no result, so a busy or a lost worker costs only time. No two deployments or tenants share one.
A worker's memos take 256 MiB at most, or 512 MiB in the few workers that edits go to first. A program of 400 tables takes about 20 MB.

p4c numbers its temporaries and conditionals in order, and names tables of bare statements by their line. None of those changes a segment. The exceptions are
a plain split, and the table of a `switch` on a value, which has a key and so keeps its name.
