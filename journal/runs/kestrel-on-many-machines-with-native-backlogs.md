# `kestrel` on many machines, with native backlogs

## The questions, written before the runs

One machine of 32 cores now carries 3 million packets a second. It cannot say what happens when cores are divided among machines, and links cross a network.
[The last such run](kestrel-on-eleven-machines.md) lost a fifth of the largest tenant's packets beside idle cores, and edits took up to 15.5 s after a machine was lost.

1. Does the largest tenant still fill one machine, now that a backlog stays native? If so, placement needs a price for a machine's cores.
2. What do edits wait for during a drain, after the leader's machine is lost, and while another machine's copies are rebuilt?
3. What is the highest rate with none lost on four, eight and sixteen machines of 8 cores?
