# A trace that speaks of the source

`trace` used to list what the segments looked up, and ended with "drops it: program". The compiler reorders tables,
repeats some and runs others whose result is then discarded, so the list had lookups that the source never makes.
The example firewall declares 10 tables. `graph` counted p4c's tables of bare statements too, and `explain` only some.

## Two runs

The packet now goes through the segments, for the route, the carried values and the verdict, and through the unsplit
program, for the steps. Mapping the segments' steps back to the source was ruled out: conditions and moves are dissolved,
so there is nothing to map. The price is that the runs can part where a program draws random numbers, since they draw
in different orders. The verdict is then the segments', and no statement is blamed unless both runs drop.

## Which statement dropped it

An action can set the port in several branches, and a later table can undo a drop. So it is the last statement that ran.

| Option | Why not, or why |
|---|---|
| Blame the table after which the port is 511 | It cannot tell two branches of one action apart. |
| A line on every `Assign` and `Drop` | Every edit would load and copy it, for the sake of a rare question. |
| Mark a copy of p4c's JSON: behind each such statement, note its number | Chosen. The loader is untouched, and unrolled loops and rewritten exits keep the marks. |

None of the three was timed.

## Surprises

- Our own examples had been stripped of `source_info`, to keep paths out. They now keep it, with bare file names.
- p4c turns `if (!h.isValid())` round and quotes only `h.isValid()`. So a step shows the quoted condition and its
  value, and not "if (...)", which would misquote the line.
- p4c gives parser states no line.
- Following only a packet's first copy misleads both ways: a flood's first copy is often pruned, and a dropped packet's
  clone lives on. The trace follows the first copy that survives, and adds why the first of all did not.

## Live drops

Samples of live drops are not built. A packet that a later segment drops is no longer the frame that came in, so its
reason cannot be had by tracing it again. Sampling at the ingress and tracing those would miss rare drops, and would
meet other registers than the packet did.
