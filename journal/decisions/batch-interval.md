# The batch interval follows the packet rate

**Problem.** At 3 million packets a second on 32 cores, `kestrel` lost 15 to 31% of its packets. The interval at which
endpoints read their ports went by the machine's idle time: 10 ms below 75% busy, and for heavy ports above it too.
Each saving made the machine less busy, the rule halved the interval, and the wake-ups doubled. So the machine never
settled below 24 cores, and an edit or a drain then filled it.

Measured on 32 virtual EPYC cores, with the interval forced:

| rate | 10 ms | 20 ms | 40 ms |
|---|---|---|---|
| 1.5 Mpps | 25.9 cores | 16.9 | 14.0 |
| 3 Mpps, with rings and runs of one tag | | 22.4, or 19.0 with only heavy ports at 20 ms | 17.4 |

A switch's wake-up costs 35 to 55 µs there. A batch of one port causes about eight, with those of registers.

## Options

| | |
|---|---|
| Keep the idle time, and aim at 40% busy | It is still a feedback loop. Any other program that takes 40% of the machine would delay a quiet fabric by 40 ms. |
| The declared demand | It needs no measuring. But a fabric that has declared 3 Mpps and is quiet would be slow, and one that sends more than it declared would not batch. |
| Each port's own rate | A port with 7,000 packets a second may be the only one, or one of 400. |
| **The measured rate of the whole machine**, chosen | The interval does not change what hosts send, so nothing feeds back. Endpoints add their rates up in memory that they inherit. A file in the state folder would have put a disk's stalls under the datapath's lock. |

The rule prices a packet at 3.5 µs and a batch at 300 µs, and takes the shortest interval at which both fit in 40% of the cores.
The prices are those of `kestrel`. Dearer programs, or other work on the machine, do not show in the rate. So two guards remain, and they only
lengthen the interval: 20 ms while the machine is 75% busy, and 40 ms for 2 s after a node has starved.

The exception for heavy ports is gone. It cost 1.6 cores at 3 Mpps, because a deployment's batches no longer merged.

## The first fifth of a second

I had expected the first measurement, 0.2 s after traffic begins, to be soon enough. It was not: a step from nothing to 3 Mpps still collapsed the fabric
within 5 s, and 32% was lost. Until that look no port gathers, the wake-ups fill the machine, and Python then gets no core to look with.

So the datapaths of a machine share a leaky bucket, and each batch that they read pays 300 µs into it. When batches come faster than half the cores could carry, for 20 ms' worth,
every port takes 40 ms for the next second. Starting from the declared demand would have been simpler, but it delays a trickle in a fabric that has declared much, and misses a flood that was never declared.

## What overload costs the endpoints

When a machine is full, nearly every deployment gets notices, and each of its endpoints stepped its limits ten times a second, at 540 µs a step. On `kestrel` that is two cores, spent
when there are none to spare. Three things changed. An endpoint with nothing to limit rests for 0.4 s. It verifies only the longest notice of each subject.
And it reads the machine's load only if that could lengthen its interval. With `medium` offered 900,000 packets a second on four cores, steps took 32 ms a second instead of 78, and collecting counts 19 instead of 48, once each.

## Details that datapath.md leaves out

These hold as of 0.7.0.

### Batching

| packets a second, on 32 cores | an endpoint reads a port |
|---|---|
| 30,000 | whenever a datagram comes |
| 1 million, at four ports | every 2.5 ms |
| 300,000, at 400 ports | every 20 ms |
| 3 million, at 400 ports, or any overload | every 40 ms |
