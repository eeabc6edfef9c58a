# A machine that is away for a while

## The questions, written before the runs

On eleven machines at 1.5 Mpps, 0.7.0's edits took up to 36 s while an eighth of `kestrel` rebooted, and flows returned 12 s after a cut had ended. Three cores cannot show that: the leader's work grows with 60 tenants and 1,680 nodes.

1. At full size, what does each slow edit wait for, and what does each late flow? One machine of 32 cores, divided into network namespaces, is the least that runs `kestrel`.
2. Once that is mended, do separate machines agree? They have their own kernels and timers, a real loss of power, and a leader that shares no core with a switch.
