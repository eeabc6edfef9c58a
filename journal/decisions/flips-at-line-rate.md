# What a flip costs at line rate

## The problem

With the native gate, `kestrel` at three million packets a second took 2 cores of Python while steady, and 8 to 10 in a drain. Endpoints went from 4 cores to 7.
One run dropped 78,000 packets inside the fabric, as `hold_overflow` and `link_overload`.

## What was wrong

1. **A held packet was delivered by Python,** which hashed its flow and made one system call for it. A backlog also entered one packet at a time. A slow flip holds
   more packets, so it slowed the next. Both now go through the native code in batches.
2. **An owner stayed in Python for a whole edit,** from the installation of new routes until the old ones went. It now stays offloaded, and sends each export to the next holders too.
   The standby and the next holders still apply those in Python, so the exports are 10 to 50 ms apart.
3. **The news that cores are short took cores.** Each of 300 endpoints took a turn for it ten times a second: 0.9 of 12 cores. One with nothing to limit now rests for 0.4 s, which halved that on `medium`.
4. **A hold that filled told nobody.** At three quarters it now has its deployment shed at the ingress.

The first two were found by reading, and were not timed by themselves. [The one run since](../runs/three-million-packets.md) overflowed nothing inside the fabric,
and its endpoints stayed under 4.5 cores in the drain. But it lost 14%, and Python still peaked at 10 cores.

## Where Python's time goes in a drain

`kestrel` at one million packets a second on 12 cores, after the first mend. Functions were wrapped with the thread's clock, since a sampling profiler of 1,600 processes starved them.

| | cores |
|---|---|
| all of the nodes' Python | 6.0 |
| endpoints' steps, for notices | 0.9 |
| sending from outboxes | 0.7 |
| neighbours' messages, of which registers' are 0.2 | 0.5 |
| making reports | 0.4 |
| installing, committing and removing routes | 0.4 |
| sorting the loop's output | 0.3 |
| not wrapped: gRPC, configs, loading programs, the event loop | over 2 |

The profile is flat. To offload standbys and next holders during an edit would save at most the 0.2.

## A design that lost

A full machine shares cores equally, and the largest tenant's switch needs half of one. So 2339e97c raised the priority of any node that was behind, or used a tenth of a core.

| a drain and three edits, single runs | lost | the drain | slowest edit |
|---|---|---|---|
| `medium`, 300,000 a second on 3 cores: equal shares | 18% | 13 s | 10 s |
| busy nodes first | 9% | 25 s | 34 s |
| `kestrel`, a million a second on 12 cores: equal shares | 2.0% | 17 s | 14 s |
| busy nodes first | 3.6% | 32 s | 24 s |

The runs with priority also had the third mend, and on `kestrel` the second. Loaders and quiet nodes, which a flip waits for, got less of the machine, so the overload lasted twice as long.
It was reverted.

## What is left

A wake-up of a datapath costs about 30 µs on a virtual EPYC, nearly half of it in the scheduler's interrupts. Each port's batch causes seven. Only fewer hops, or longer batches, would save those.
