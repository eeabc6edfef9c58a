"""The `Situation` on which every decision is made, and the jobs that a decision can wait for."""
