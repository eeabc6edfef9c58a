# Nodes share their parent's pages again

## The problem

`giant` has 7,000 nodes, and ran out of 128 GB. We compared each private page of a node with its parent's page, word by word. This is `medium` at b093a66b, after edits and a drain:

| private kB of a switch | never used | the median | the fullest |
|---|---|---|---|
| the same as the parent's | 3,160 | 3,780 | 3,770 |
| differs only in reference counts | 3,300 | 3,510 | 3,650 |
| differs in up to 8 words of 512 | 3,780 | 4,190 | 4,040 |
| in up to 64 | 1,500 | 2,900 | 3,770 |
| in more, or is new | 820 | 2,740 | 5,310 |
| **all** | 12,560 | 17,120 | 20,530 |

So an unused switch has about 1 MB of its own, and copies 11 more. A trace of its 3,500 page faults found no culprit: the first call of each function counts a reference to it, to its code and to its names.
A node runs 600 to 1,700 functions, whose code is 0.2 to 0.7 MB, and lies on 1.8 to 3.5 MB of pages. [Earlier attempts](memory-of-a-switch.md) each removed one kind of write, and the page was then copied for another.

## The options

| option | verdict |
|---|---|
| Immortal objects | Python 3.11 has none, and later ones have them only for a few objects of their own. |
| The kernel's merging of equal pages | It is a setting of the whole machine, and pages whose counts differ are not equal. Not tried. |
| A node rehearsed in the parent | It lost twice before, and must mirror the real start. |
| Hot objects side by side, by a stored profile | About 2.5 MB in all and no work at run time, by our estimate. But Python cannot move an object, and an allocator does not know what it allocates. Not built. |
| Dropping a page, and keeping its difference for a fault handler to put back | It needs no reasoning about objects, but a system call would fail on a dropped page. Not built. |
| **Dropping the copies that differ only in words that do not matter** | Chosen. [`system/shared_heap.py`](../../src/tasuki/system/shared_heap.py) says why no program can tell. |

The parent keeps its small objects in one range, which it then maps from a file in memory. The objects in it are never freed, so their counts do not matter. No later object is put there, so it has no holes to fill.
On 3.11 the interpreter's specialised instructions are dropped too, or every function that had run eight times would keep its page. On later versions only the counts are. The tests of the heap pass on 3.12 and 3.13, and two tests of whole clusters on 3.13.

## What each part gains

Private memory of one switch, in single runs.

| | unused | the median of `medium` |
|---|---|---|
| before | 12.6 MB | 17.3 MB |
| the heap, and no page is given back after the node's first seconds | 9.1 | 15.0 |
| pages are given back every 2 s | 4.0 | 7.9 |
| **by the rule below**, seconds after a drain | 4.2 | 11.7 |
| the heap begins before `runpy` is imported | 0.26 less | |
| OpenSSL is used once in the parent | 0.17 less | |

Controllers kept the whole fabric, twice, only to log its name. On `giant` they now take 57 MB at their start, where they took 87.

## When to give pages back

It takes 2 ms, and 2 ms for each MB, and the next use of a page is a fault. A report touches 2.6 MB of pages, a config 4.5 MB, and a first config or load 7 MB.
Doing it every 2 s doubled the processor time of a drain of `medium`, from 14 to 30 s. So a node does it once no change has come for 5 s: at once the first time, then after 20 s, 80 s, and every 5 minutes.
Reports alone never cause it. A node also waits while its machine carries so many packets that batches are at their longest. The first version did not: all nodes of a rollout came due together, and took 1 to 1.5 cores at 3 Mpps. The load average would be a worse signal, since it lags by a minute.
While more than 40% of the machine's memory is in use, the gap is 10 s whatever the load. `kestrel` on 128 GB stays below that share.

**The cost.** In a drain of `medium` just after its start, giving back took 0.4 s and page faults 1.1 s, of 9.8 s that the nodes' Python used. Some of those faults were there before. Each release of memory in a node also takes one more comparison.
An object that the parent had when it sealed the heap is never freed, so the first fabric stays in memory after a change of the fabric.

## What failed

Dirty pages of the heap in a node of `small` after its first deployments, with none given back:

| | mean, MB |
|---|---|
| **a page for each size of block, and any hole is used again** | 10.4 |
| only recent holes are used again, so that a module's objects stay together | 10.4 |
| all sizes on one page, so that code lies beside its constants and names; with only recent holes | 11.0; 11.8 to 12.8 |
| the cache of methods is emptied before sealing, so that no eviction touches a name | 10.3 |
| code is [moved together](sharing-pages-again-packed-code.patch), by module | 1.1 less. It is left out: it moves the interpreter's objects, for some 3% of `giant`. |

The guess that a better allocator would halve the pages was wrong. The functions that a node runs are a few of each module, and nothing but a profile knows which.

## How it was checked

`tests/system/test_shared_heap.py` drops pages under running threads and suspended generators. 36 tests of `tests/live`, all that ran in 13 minutes, also passed with nodes that gave pages back 30 ms after every change.
[The run of `giant`](../runs/giant-on-one-machine.md) checked every packet.
