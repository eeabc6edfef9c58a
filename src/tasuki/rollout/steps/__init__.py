"""The parts of one step of the planner. Each edits a draft of the state."""
