# Deep expressions, repeated names and a lab's routers

**Problem.** Public programs and labs were refused or misread. A source of 4 KB was "too large", because p4c writes it as 102 MB, of which 3.3 MB is not white space.
A sum of 90 terms was refused. A field that was a key twice lost a key in listings. A lab's VyOS routers became racks, and its hosts vanished.

## White space

A program's file loses its white space as it is read. Doing the same in the server was built, and taken back: a version must be read back byte for byte, and storing it with its
white space would lift the bound on what the leader holds. So a request that somebody writes by hand is still measured as it is sent.

## The depth of an expression

The limit of 160 came from Python's 1,000 frames. p4c masks after each addition, so a term takes two operators and four levels of JSON.

| option | verdict |
|---|---|
| Rebalance chains of associative operators when a program is loaded | Not built. It does nothing for `?:` or saturating sums, and JSON's decoder would still stop near 250 terms. |
| Make every pass iterative | Not built. The decoder and pickle recurse too. |
| Raise Python's limit once, beside the depth that needs it | Chosen: 1,024 operators, 256 nested `if`s and 10,240 frames. The switch's worker no longer raises the limit to pickle. |

Sums of 512 terms, masked, signed or saturating, load, compile and run in 0.04 to 0.07 s. A nest of 1,024 signed saturating casts is refused for its instructions, after 10 s.
JSON and P4Info text nested far beyond the limit still end in an `InputError` on a thread's stack of 8 MB. Only Python 3.11 was run.

## Two keys of one name

Naming them apart in the loaded `Program` was the first idea. It would have changed those programs' segments, and left stored signatures with the old names, so that the next edit
could not convert the rows. `TableSignature` names them apart as it is built, which also covers one that is decoded from a store.

## Two actions of one name

A derived P4Info could name each after its table, but tables that share a profile must share its actions' ids, and a new table would rename an old action. It names each after its parameters.

## Linux routers

No list of images is complete. A Linux node is now also a switch if it joins another Linux node to anything else. A Linux spine between two vendor switches still looks like a
server with two uplinks, so the import names every node whose role it guessed, and everything that it leaves out.

## Files as editors save them

Each kind of file was saved again with other line endings, encodings and spellings, in about 300 variants. Three were misread in silence: a P4Info with bare carriage returns, whose first comment swallowed it;
an empty P4Info; and a GraphML label with decomposed accents. An empty file of commands still means no entries.
