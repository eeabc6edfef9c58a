# A price for each change of machine

On eleven real machines `kestrel` carried less than on one, with half of the cores idle. A packet changed machines three times, and two machines of eight sent over half of all bytes.
Domains were shared out by their number of nodes, so the small ones, which are the spines, all went to the two machines that had a pod less. The placer counted only hops.

`kestrel`'s 60 compiled chains were placed on eight machines, and then 100 of their edits. These are the routes after the edits, weighted by demand. Registers' writes to their standbys are not counted.

| each row adds to the one before | changes of machine | of those, from the busiest machine | hops |
|---|---|---|---|
| as it was | 3.04 | 0.91 | 11.8 |
| a domain weighs its share of the nodes plus its share of the capacity between domains | 3.06 | 0.45 | 11.7 |
| of equally short paths, the router takes the one with fewest changes | 2.51 | 0.44 | 11.7 |
| **a change costs 4 more hops when hosts are chosen** | **0.94** | **0.21** | 12.3 |
| 2 instead | 0.93 | 0.20 | 12.4 |
| 10 instead | 0.92 | 0.19 | 12.4 |

The price hardly matters, so it is about that of a detour for other tenants. It costs half a hop, and about 10 ms for each placement, since distances are no longer a cached breadth-first search.
On one machine nothing changes. `python -m benchmarks.control.placement --machines 8` measures the same on drawn chains.

Not built: to spread each plane's spines over all machines. It would help where there are fewer planes than machines, but a domain would no longer fail with one machine.
