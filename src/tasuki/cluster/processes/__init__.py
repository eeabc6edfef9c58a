"""The `nursery` forks every process, `children` drives it, and `roles` is what each one runs."""
