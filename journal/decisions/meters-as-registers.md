# Meters as registers

**The problem.** Of 106 public programs, 13 need meters' rates. They went live, were always green, and said nothing. Digests, idle time-outs,
queue depths and value sets were as silent.

**First, say so.** The loader leaves no trace of these, so a second reader of p4c's JSON finds them, with their lines. It takes at most 7 ms
on the 113 programs at hand. We warn and do not refuse: most large programs declare a meter or a digest that their users never turn on.

## Where the buckets live

None of the others was built, so the table gives reasons and not figures.

| option | why not |
|---|---|
| A bucket in each copy, with a share of the rate | One flow takes one copy, and would get half of what it paid for. The shares change with every failure. |
| A meter in the engine, with an owner | Owners, standbys and handovers know only registers. The bytecode, both executors and the device would all need a new kind of array. |
| Rates in a second register | No action need be cut. But a crash may lose a register's latest writes, and a rate that was acknowledged must not be lost. |
| **Rates in a table, buckets in a register** | Chosen. Nothing below the loader changed but one test of which tables have entries. |

The price is a stage, an owner that all packets must visit, and the rule that one table runs the meter. So only the meters that the entries name
are rewritten, and every other program is split exactly as before. That is why a controller cannot give rates to a meter that was never named.

Every cell has a row, rated or not. P4Runtime only ever modifies a meter, and a modify of a missing row fails.

## Wrong guesses

- *One timestamp for each bucket is enough*, as in the virtual scheduling algorithm. It needs a division by the rate, and cannot tell a lowered rate from a
  clock that has changed. Debts in millionths need only a multiplication, and a register of zeros is a full bucket.
- *The compiler passes on any table's entries.* It took added tables for glue unless they fanned out, so split programs got no rates. The test at random
  cuts found that.

A value set's members shape the program too: each becomes a case of the parser. The compiler reasons from which headers can be
present, so a set that could change under it would have to be taken as matching anything. The price is that a controller cannot write one.

Direct meters, and a way for a controller to name a meter or fill a value set, came later: see [externs-on-demand.md](externs-on-demand.md).

## Details that meters.md leaves out

These hold as of 0.7.0.

### What it costs

- A meter that only an earlier version named is no longer named if the new program could not give it rates, unless the edit keeps written ones.
