# Reading trains, and still counting every datagram

**Problem.** Hosts' datagrams cost 2.7 µs each, more than all the segments of a program: the kernel splits each train in
the sender, and the endpoint reads the pieces one by one. With `UDP_GRO` nearly all of that goes. But a full socket then
counts a dropped train as one datagram. Sent 6,400 in trains, a small one kept 320 and counted 95. So it [stayed
off](datapath.md#trains-at-the-endpoints), and one machine carried 2.4 Mpps of its 3.

## Options

The kernel tells nothing more about a drop, so the question is how never to drop a train. An endpoint that runs can
see to that. One that is paused cannot.

- *Count an upper bound.* A drop is at most 128 datagrams, and `switch_failure` may be an overestimate. But every pause
  under load would be miscounted, by up to 128 times for a host that sends no trains. Kept only as the last resort.
- *Turn `UDP_GRO` off when the socket fills.* The size of a train's datagrams is reported only while it is on, so the trains
  already queued would be read as giant datagrams. Hence two sockets for a port, and the steering program chooses.
- *Steer trains of one fixed length to their own socket*, where a drop is that many. It would suit our generator and nobody
  else, and a flow that used both sockets would be reordered.
- *Let the supervisor read and count what a paused endpoint does not.* A flood would then cost the one process that must
  never be starved.
- *A lease, which the endpoint renews and the supervisor ends.* Its length must come from a guess of how fast the socket
  fills. That is four times as fast for single datagrams as for trains, and a flood can start at any time.
- *Hand the supervisor the sockets, and let it look.* Chosen. How full a socket is covers pauses, hangs, starvation and
  floods with one rule, and a look is one system call. The connection that carries the sockets also ends when the endpoint
  dies, so they are closed before its successor binds the address.

A socket's filter sees only the first datagram of a train, so a sender could hide another tenant's VNI behind its own. Checking
senders in the datapath would have put the rules in two places. Trains are instead taken only where all of an
endpoint's ports have the same senders.

## What it saves

On `kestrel` at 3 Mpps, on one machine, endpoints went from 4.4 cores to 2.8 and the generator from 4.5 to 1.8. Shedding became cheap
too: offered 10 Mpps, the two took 4.0 and 3.4.

The guard was tried hardest by accident. With other work leaving the cluster 8 cores, it was sent 309 million packets at
up to 5 Mpps. 732,180 found an endpoint's socket full, none of them in a train, and no packet was unexplained. In another such
run, without privileges and so with sockets of 8 MB, 453 trains were dropped, and were counted by the upper bound.

## The generator's own sockets

They take trains too, with no guard. One socket for each tenant held 55 ms of the largest one's traffic for an ordinary
user, which is less than a flip can hold back. Each port now has its own, and the generator runs a little ahead of the nodes.
On a machine that gave the cluster a fifth of what it needed they still overflowed. Those packets stay unexplained and fail
the run, and the benchmark says how many of them the fabric had delivered.

## Details that datapath.md leaves out

These hold as of 0.7.0.

### Trains

It does so for a busy port, if all its ports have the same `senders`, and sockets may have 8 MB. For an ordinary user that takes a `net.core.rmem_max` of 4 MB.

But a full socket counts a dropped train as one datagram. So the machine's supervisor watches that socket, and turns the port back to single datagrams once it is a quarter full.
If it fills all the same, each drop counts as one `endpoint_overload` and 127 `switch_failure`, which is an upper bound.
