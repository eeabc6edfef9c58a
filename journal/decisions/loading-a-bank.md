# Loading a large bank while the switch forwards

**The problem.** Writing entries must interrupt nothing, and a switch that is silent for a second is fenced by
its neighbours. Parsing and laying out a bank of 100,000 exact entries takes 2.5 s of Python.

The measure is the gaps in a 1 ms timer on the switch's event loop while that bank loads (one run each, on a
shared machine).

| how it is loaded | median gap | worst gap | load time |
|---|---|---|---|
| on the event loop | | 2,514 ms | 2.5 s |
| in a thread | 6.3 ms | 176 ms | 2.5 s |
| and a switch interval of 0.2 ms, not 5 | 1.4 ms | 186 ms | 3.0 s |
| and the cycle collector off meanwhile | 1.4 ms | 69 ms | 1.8 s |

I expected the worst gap in a thread to be the JSON decoder, which holds the interpreter lock throughout. It was
the collector: loading makes hundreds of thousands of objects and no cycles, so each full collection stops both
threads and frees nothing. With it off, the load is faster too.

We keep the last row. The thread ends with its work, so an idle switch has none. A helper process would remove
the last 69 ms, but the switch needs the parsed rows itself, to check that two banks fit together and to answer
P4Runtime reads. I did not build it then. [A fork](memory-of-a-switch.md) has since taken the thread's place, to save memory.

Nothing that packets use is touched until the load has passed every check. The switch then asks again whether the
writer is still its primary, since seconds may have gone by, and applies the whole write in one turn of its loop.
