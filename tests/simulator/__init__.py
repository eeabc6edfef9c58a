"""A whole cluster in one process, on simulated time, driven by one seed.

The reconciler, placement, the ledger, the controllers' logic, a device's rules for writes and every node's
state machine are the real ones. Sockets, disks and P4 are not: a segment here only notes that it ran.
`python -m tests.simulator --help` runs many seeds, or replays one.
"""
