"""The `supervisor` decides what to start, the `fork_server` forks it, and `roles` has each process's code."""
