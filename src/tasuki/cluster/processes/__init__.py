"""The `supervisor` decides what to start, and the `fork_server` forks it. `roles` is what each one runs."""
