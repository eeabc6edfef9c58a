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

## A price for a busy machine

That price draws a whole chain onto one machine, and nothing said which. On eight real machines at 3 million packets a second, the busiest used 6.0 cores of 8 and the idlest 2.6.

A copy now costs more on a machine whose switches send more than the mean: in proportion, up to twice the mean. The links' loads are in every placement's input already, so nothing new is stored.
The same benchmark, with `--edits 0`, gives the hops that a packet takes on the busiest machine. An even share of eight would be 1.3.

| most that a copy pays, in hops | eight machines: three seeds | changes of machine | four: two other seeds | sixteen |
|---|---|---|---|---|
| nothing | 3.16, 1.96, 2.26 | 0.90 | 3.23, 3.53 | 1.92, 1.75 |
| 1 | 2.42, 1.80, 1.97 | 0.93 | | |
| **2** | 2.09, 1.81, 1.86 | 1.00 | 2.71, 2.84 | 1.57, 1.71 |
| 4 | 2.09, 1.81, 1.82 | 1.01 | | |

It costs a tenth of a hop. What is left is the largest tenant, whose chain alone takes about 1.7 hops on one machine. So sixteen machines relieve the busiest hardly more than eight.

Not built: to divide one chain between machines by its own load. The hosts come from a dynamic programme with fixed prices, and that needs a price which depends on the hosts before.
Nor does the price know a machine's cores. Like the sharing out of domains, it takes all machines to be alike.
