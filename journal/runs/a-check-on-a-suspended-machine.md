# No counts were shown for 14 s, and the machine was to blame

The promise check broke `counts_are_shown` once, at 4af6ae2c with seed 198929. In the same 12.8 s its own sender, a process of its own, sent no packet, and no process
of the check or of the cluster recorded or logged anything. By its monotonic clock, etcd was late by only 0.25 s. So the virtual machine was suspended, or its wall
clock was stepped. Nothing was changed, in the system or in the check.
