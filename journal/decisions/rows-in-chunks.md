# Rows in chunks, and batches in runs

## The problem

One more row in a file of 400,000 took 34 s. With 760,000 rows a trace took 20 s and a time-out of 2 s came after 44, and `entries list`
printed nothing for minutes. A deployment ended at 64 MiB. Profiles showed no single hot spot. Every step made Python objects of every
row, at about 17 µs each, and an edit had five to nine such steps in sequence.

## The roofline

A row of the benchmark has 105 bytes as JSON, 42 as an item, 6 once compressed, and about 70 on a switch. One core scans JSON at about
1 GB/s, and a hash table of a million rows costs one cache miss a row. So each pass has a floor of 0.1 to 0.2 µs a row, and an edit
that changes no row need only hash the file, which takes 0.02 s. A drain has 1 s of reprogramming, and then one pass on the switch.

## What each change gains alone

Processor time for a row, on one core of a shared 2.1 GHz Xeon, with random keys. One run each, of 50,000 rows before and 500,000 after.

| step | before, µs | after, µs | by |
|---|---|---|---|
| check a sent document | 5.4 | 1.1, and 0 for a chunk that is not sent | cutting the text into compressed chunks |
| read its rows, up to three times | 16.4 | 1.4, and 0 for a chunk in the memo | the native reader |
| write the catalog and the banks | 16.5 | 0 | packed chunks are copied unopened |
| load the banks on trial | 33 | 0 | a packed row cannot fail to load |
| load a bank on a switch | 33 | 1.8 | native layout |
| read a batch of JSON | 17.1 | 1.6 | the native reader |
| decide a batch, and encode its record | 17.4 | 1.9 | runs: dictionary operations on whole lists |
| apply the log on a switch | 19.3 | 3.3 | native layout |
| the same | 3.3 | 1.6 | taking the counters' slots at once |

At a million rows, on three cores, a trace went from 33 s to 0.02 to 0.3 s by asking the leader for rows by key. A time-out of 2 s among
500,000 of an hour came after 2.1 s, once each cohort of time-outs was swept by itself. [The runs](../runs/a-million-rows.md) have the whole system.

The passes are still ten times their floor. What is left is making two `bytes` objects for each row, Python's dictionaries, and
copying a bank's image from the loader to its switch.

## Options

- **Chunks as blobs of their own**, named by each version and bank, so that only new ones go to the store and to the switches. It needs
  manifests in the sweep, the backups, the quota and the controllers' cache. Compressed, a million rows take 11 MB in a document and 8 MB
  in a bank, so the chunks were put inside those blobs instead, and every stored blob still stands by itself. The price: an edit of code
  stores 11 MB, and one more row stores 25 MB and has its hosts load the whole bank again. Not built.
- **A file's small change as a write over the old base**, so that no bank is loaded. It would save an estimated 2 s of one more row. But every
  plain edit would then go through the leader's merge, and the base would drift from the file. Not built.
- **A native hash table for the leader's entries.** It would take an estimated third of the memory. Lists and dictionaries reached 500,000 rows a
  second on the leader's thread without it. Not built.
- **Native code that also rejects rows.** It would word errors twice. Instead it passes over whatever is unusual, and Python reads that.
  Tests damage rows at random, and require that whatever is read natively gets the bytes that Python gives it.
- **Sending a trace all the rows, packed.** The log of a million written rows is 45 MB for each trace. Asking by key costs one more run of
  the packet for each large table, of about 10 ms.
- **Packing tables with priorities.** A row's order is its place in the file, so one new row would change every later chunk. Their index is
  also built in Python. They stay on the slow way.

## Wrong guesses

- The native layout was expected to bring a replica's writes to 1 µs. Half of the 3.3 that remained was `RowCounters.take`, which a table
  has as soon as it supports time-outs.
- Ten million rows were expected to need only a higher limit on the body. The first try was cut off at 128 MiB, by a second limit on each connection.
- The first page size of a listing counted one row too many when a page ended by its count, and so left out one row in 8,000. The live
  test of 29,000 rows found that before it landed.

## Details that large-tables.md leaves out

They hold as of 0.7.0. [The manual](../../docs/reference/large-tables.md) has the rules that they refine.

| step | form | where |
|---|---|---|
| A body over 16 MiB goes to a temporary file as it comes. A worker cuts its rows into chunks. The stored document lists them, and their texts are one blob, which versions with the same rows share. | text | `entries/large_files.py` |
| The compiler reads each chunk that its memo lacks, in native code, and finds repeated keys by their hashes. | packed items | `control/compiling/file_rows.py`, `entries/runs.py` |
| Packed chunks go unopened into the version's catalog and banks. Each shard gets its part of every chunk. | packed items | `entries/packed.py`, `entries/banks.py` |
| Written rows are merged with only those rows that the file changes. | items | `entries/merging/shortcuts.py` |
| A switch lays out a bank's chunks, and the log's changes, in native code. | words | `emulator/engine/packing.py` |
| The leader finds each written row's shard, in native code. | encoded changes | `shards/dividing.py`, `entries/_keys.c` |

### Beside other work

The leader's thread decides all writes. While it has any edit to work on, long writes and reads get a tenth of its time.
Large blobs and large commits go to the store a megabyte or two at a time, with other tenants' in between. [The journal](rows-in-chunks.md) follows a row from the file to a switch.
