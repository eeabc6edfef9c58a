# What a switch process weighs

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

**A miss:** the switches that hold most end up to 0.9 MB over. A switch's first program adds about 3 MB, and a second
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
