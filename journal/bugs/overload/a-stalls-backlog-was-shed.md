# Traffic within its demand was shed for a queue that was draining

**Seen.** At 1.5 Mpps, on a host that kept its cores waiting, one run of three shed 3% of the demand as `fabric_overload`. That run was not
traced. A reading of the code found the causes below. On a small fabric whose switch was 65% busy, and had almost no core for 3.5 s, 4,583
packets were shed. A check of the core lost 1,777 of 20,000 to an edit of one entry, behind the snapshots of two large registers.

**Cause.**

- A socket, or a deployment's deferred packets, had only to be behind for 4 s, however short the queue was, and although it shrank.
- Those seconds were read off the clock, so one stall of a node that was behind was enough.
- A limit went by when the endpoint read a packet, so one that ran 50 ms late shed what had come within the limit.
- A snapshot leaves at once and puts its link in debt. While that was paid off, the queue behind it seemed to grow.

**Fix.** A queue is measured once a second (`emulator/node/trend.py`). Demand is first limited when it is 2 s deep, and four measurements in
a row show that it will not be gone in 20 s. A full socket hides what waits at its sender, so that measures too. Limits go by when packets
came, and a link's debt counts with each queue. Once a limit is in force it moves as before. The small fabric then shed nothing.

**Test.** `tests/emulator/node/test_stalls.py`.

**Cost.** A real overload queues for longer. At twice a switch's capacity, shedding began after about 6 s and not 4, and the queue peaked at
7 s and not 5. A slight overload is not shed until its queue is 2 s deep.
