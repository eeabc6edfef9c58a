# What durable state costs under load

Registers now go to a log on each node's disk, counts outlive their process, and a port holds packets for their order. All three touch the packets' path.
So 0.6.0 and the new code ran in turn, three times each, on a machine of 32 virtual EPYC cores that ran nothing else.

```
python -m benchmarks.packets.line_rate KESTREL --store etcd --pps RATE --seconds 40 --edits 15 --drain random
```

Each run had 14 edits that went live, which is too few for a p99. No run had a wrong or an unexplained packet.

| 1.5 million a second, workload seed 7201 | 76d0ce9a | d7ee46de |
|---|---|---|
| lost | 0, 0, 0 | 0, 0, 0 |
| median edit, s | 1.52, 1.42, 1.49 | 1.76, 1.47, 1.48 |
| slowest edit, s | 5.8, 6.8, 5.3 | 7.8, 5.7, 5.2 |
| the drain, s | 8.0, 8.6, 8.0 | 11.5, 8.5, 8.4 |
| the machine's cores | 22.8, 23.8, 23.4 | 23.0, 24.5, 23.3 |
| of those, nodes' Python | 2.9, 3.0, 3.2 | 4.2, 3.6, 3.3 |
| delay: median, ms | 16, 16, 20 | 28, 20, 20 |
| delay: p99, ms | 524, 371, 371 | 1,763, 623, 882 |

| 3 million a second, workload seed 7202 | 76d0ce9a | 1b3714e1 |
|---|---|---|
| lost | no result, 23%, 11% | 31%, 23%, 17% |
| median edit, s | no result, 4.0, 1.8 | 6.5, 7.2, 4.2 |
| slowest edit, s | no result, 15.5, 7.3 | 21.5, 16.1, 10.7 |
| the drain, s | no result, 19.0, 18.6 | 27.3, 19.3, 16.7 |
| nodes' Python, cores | no result, 5.4, 4.8 | 7.0, 6.5, 6.5 |
| seconds for which the cores waited for the host | 1,955, 132, 3 | 133, 71, 4 |

The first run of 76d0ce9a was ended after 200 s, on a busy host. The last pair had the quietest host, and is the fairest.
At 3 million the checker also saw 61,000 to 165,000 slips of registers' counts in each run, of both commits, beside the lost packets. They were not examined.

**The fixes have a price.** Nodes' Python takes about half a core more at 1.5 million, and about 1.5 more in overload. The p99 of the delay has about doubled.
No profile was taken, and no change was measured alone. The first suspects are the register log's thread, which wakes five times a second on each holder,
and the files that a node makes within its turn when it gets its first copy, as many do in a drain.
