"""What the planner knows: the stored state, what the nodes report, and what follows from the two."""
