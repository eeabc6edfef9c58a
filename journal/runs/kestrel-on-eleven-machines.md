# `kestrel` on eleven machines

## The questions, written before the run

[Placement](../decisions/changes-of-machine.md) now has a packet change machines 0.94 times instead of 3. Eleven namespaces on twelve cores could not say what that gains:
their cables are memory, and at 0.2 million packets a second the cores were full, and edits took 30 s.

1. Do eight machines of 8 cores, with three more for the control plane, carry 3 million packets a second for five minutes, through edits and a drain, with none lost and edits live in 2 s?
2. What do four and two machines carry, and what could their network carry?
3. When the leader's machine is lost, and then one with switches: are flows back in 1.5 s, edits live where they can be in 5 s, and copies back in 30 s?
