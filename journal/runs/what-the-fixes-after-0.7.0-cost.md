# What the fixes after 0.7.0 cost at 3 million packets a second

**The question.** Rides are gone, so every deployment detours before a switch is reprogrammed. Nodes share their next-hop groups and bound their turns, and writes are recorded. Does `kestrel` still lose
nothing through edits and a drain?

0.7.0 (6d2dee0b) and 80f30506 ran in turn, three times each, on 32 EPYC cores that ran nothing else:

```
tasuki workload kestrel load --edits 20 --seed 80110
python -m benchmarks.packets.line_rate load --store etcd --pps 3000000 --seconds 60 --edits 20 --drain random
```

| run | stolen, core-s | lost, of about 186 million | edits: median; slowest of 20 | drain of 80 | cores | delay: median; 99% |
|---|---|---|---|---|---|---|
| 0.7.0 | 31 | **1,709,692** | 1.76; 5.76 s | 11.6 s | 23.6 | 46; 3,527 ms |
| fixes | 54 | 0 | 1.17; 3.05 s | 6.4 s | 23.6 | 39; 185 ms |
| 0.7.0 | 94 | **206,529** | 1.52; 3.13 s | 8.9 s | 23.9 | 39; 1,247 ms |
| fixes | 3 | 0 | 1.23; 3.10 s | 5.8 s | 22.6 | 33; 131 ms |
| 0.7.0 | 4 | 0 | 1.08; 2.86 s | 5.7 s | 23.0 | 33; 156 ms |
| fixes | 2 | 0 | 0.91; 2.96 s | 5.2 s | 22.7 | 33; 156 ms |

No packet was wrong or unexplained. The losses of 0.7.0 were shed as `fabric_overload`, and its registers' counts skipped in those two runs only.

**The fixes cost nothing that these runs can show,** so rides that keep a further backup were not built. The runs do not show a gain either: the host stole more from 0.7.0, and the two quiet runs are alike.
The slowest edits of both wait about 2 s for their acknowledgement, of which a split takes up to 1.3 s.

On a full fabric the detours do cost time. That was measured only with simulated nodes, and is with the decision on keeping backups.
