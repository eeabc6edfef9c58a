# Cuts of whole machines were followed late

**How it showed.** In the promise check on several machines, one was cut from the other nodes, with control intact. Its first `no_path` came
9 s after the cut. A review of the fixes for failures then saw new routes take 12.7 s, in network namespaces. In the same check a silent cut
healed, the controllers were back 2 to 3.5 s later, and packets buffered up to 1.1 s after the healing were dropped.

**Cause.** Each pending generation found only the dead links that it had chosen, and each such round took a dial's 2.7 s. As for the healing,
the leader swept packets that waited for silent switches until their *controllers* were back.

**Fix.** A domain with two broken links to others has all such links probed at once. A dial that the far kernel does not answer gets 0.9 s,
as a probe does. While packets wait for silent switches, the neighbours probe those, and the quick sweeps end once they answer.

**Test.** `test_a_pod_that_loses_all_its_links…` in `tests/rollout/test_dead_links.py`, `test_packets_are_not_swept…` in
`tests/rollout/test_partitions.py`, and `test_a_dial_that_no_kernel_answers…` in `tests/emulator/node/test_traffic.py`.

**Cost.** More probes during such faults. Packets that wait for a switch which runs, but which no controller reaches, are kept for 10 to 20 s
and not for 3, and are counted that much later.

**Found by.** The promise check, and a review of the fixes for failures.

**What followed.** In namespaces, on a busy machine, new routes then took 4.7 s, and the first `no_path` was counted 6.5 s after its packet was sent.
That has [a fix of its own](../counts/the-first-drop-at-a-cut-is-counted-late.md).
