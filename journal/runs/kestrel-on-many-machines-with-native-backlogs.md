# `kestrel` on many machines, with native backlogs

## The questions, written before the runs

One machine of 32 cores now carries 3 million packets a second. It cannot say what happens when cores are divided among machines, and links cross a network.
[The last such run](kestrel-on-eleven-machines.md) lost a fifth of the largest tenant's packets beside idle cores, and edits took up to 15.5 s after a machine was lost.

1. Does the largest tenant still fill one machine, now that a backlog stays native? If so, placement needs a price for a machine's cores.
2. What do edits wait for during a drain, after the leader's machine is lost, and while another machine's copies are rebuilt?
3. What is the highest rate with none lost on four, eight and sixteen machines of 8 cores?

## The answers

Eight machines of 8 virtual cores had the switches, and three more the control plane. Their network is a tunnel, which takes about a core of each, and their hosts stole up to 2.5 cores of some.
So each row is one run on machines of their own, and rows differ by more than their code. The driver was `benchmarks.packets.line_rate_machines`, and all runs together took about 50 core-hours. No packet came back wrong.

### 3 Mpps, with edits and a drain

| code | seconds | most stolen from one machine | lost | edits: median; slowest | the drain of 80 |
|---|---|---|---|---|---|
| 8459156c | 60 | 2.5 cores | 6.3%, nearly all the largest tenant's | 1.84 s; 3.7 s | 16.5 s |
| dcf42789, with 14 generations under way | 45 | 1.6 | 0 | 1.45 s; 2.8 s | 7.6 s |
| **a40a93ed:** leases, windows, a price for busy machines, and no pace | 300 | 1.3 | **0 of 900 million** | 1.45 s; 6.1 s | 8.4 s |

In the last, the median delay was 28 ms and the p99 371 ms. The machines used 34 cores of 64, and the busiest 5.2 of its 8. The three slowest edits came with the drain, and the fourth took 2.5 s.
Twice during that drain the status showed one or two copies as lost for a second, which was not traced.

So the largest tenant no longer fills a machine. It still loses packets where a third of its machine's time is stolen.

### Losing the leader's machine, and then one with 159 switches

| | 8459156c | a40a93ed | target |
|---|---|---|---|
| the slowest edit around the leader's loss | 6.9 s | 4.9 s | 5 s |
| edits after the other loss: median; slowest | 10.2 s; 19.3 s | 6.6 s; 14.9 s | 5 s |
| the slowest acknowledgement among those | 8.7 s | 3.7 s | |
| all copies back | not after 43 s | 31 s | 20 s |
| lost by the 40 tenants that kept all their racks | 0 | 572,397 | |

Nearly all of that loss was one tenant's, shed as `fabric_overload` while two machines had over two cores stolen. Those tenants' gaps were not told apart from the gaps of flows to the lost racks, so the target of 1.5 s is not judged.

[Four causes of the slow edits](../decisions/repairs-beside-edits.md) were mended between the two runs. In the second, the slowest edit waited 3.5 s for its switches, since a claim gives way to repairs for up to 5 s.
Its copies were then loaded, but it did not flip. After the 8 s that a lost copy is waited for, it was moved off the dead switches together with 33 others, and flipped 4.5 s later. Why it did not flip at once was not traced.

### Where the time goes after that loss

| seconds after the loss | what the leader does | computing or waiting | limit |
|---|---|---|---|
| 0 to 2.5 | hears of it | waits for silence | 0.9 s, a link's patience |
| 2.5 to 8 | lays repairs, in steps of up to 0.9 s | computes on one thread | 0.3 s, if all were routed side by side |
| 8 to 10 | nothing: a switch may yet return | waits | |
| 10 to 31 | moves 127 copies, with their detours, beside the edits | computes on one thread, in steps of 0.5 to 1.1 s | 1 s, one outage |

The last copies were last because each step takes a portion of the moves, and each move needs four or five steps.

### More machines: no scaling was shown

b860b839 ran once on each size, with three more machines for the control plane. `kestrel` at seed 7711 had links of 10 Gbit/s, and no edits. Each rate was held for 15 s, and they rose with pauses of 10 s.
The demand was declared as 8 Mpps on eight and sixteen machines, and 3 Mpps on four. The three runs took about 35 core-hours. No packet came back wrong.

| lost at, in Mpps | 1 | 1.5 | 2 | 3 | 4 | 5 | 6 | most that was delivered | most stolen from one machine |
|---|---|---|---|---|---|---|---|---|---|
| four machines | | 2.5% | 1.4% | 12% | | | | 2.8 Mpps | not read |
| eight | 0 | | 1.1% | 4.6% | 0.01% | 7.7% | 16% | 4.6 Mpps | 5.1 cores of 8 |
| sixteen | | | 0 | 2.6% | 3.5% | 3.9% | 6.9% | 5.5 Mpps | 4.5 |

The goal was 1.7 times for each doubling, and 8 Mpps on sixteen with none lost. What was delivered grew 1.6 and 1.2 times.

- **The hosts decided more than the rate did.** Eight machines lost 4.6% at 3 Mpps, and 0.01% at 4 Mpps in the next step. A chain is only as quick as its slowest machine, and more machines make a slow one likelier.
- **On sixteen, one tenant had all the loss up to 4 Mpps.** `tm-02` keeps registers, and stayed near 110,000 packets a second whatever it was offered, with gaps of 2 to 3 s. It was also the worst on four.
  Two of the sixteen had over three cores stolen. Whether it ran on those, or waited for receipts from another machine, was not traced. That is the next question.
- **The largest tenant fills its machine from 6 Mpps.** It has a seventh of all traffic and [one chain on one machine](../decisions/changes-of-machine.md#a-price-for-a-busy-machine), so more machines cannot help it.
- Steps above those in the table are left out. On four they passed the declared demand. On eight and sixteen the fabric had not emptied in the pause, and some generators missed the last step.
  At 7 Mpps on sixteen, 49,075 packets were counted as `no_path` although nothing had failed.
