"""The `supervisor` decides what to start, and the `nursery` forks it. `roles` is what each one runs."""
