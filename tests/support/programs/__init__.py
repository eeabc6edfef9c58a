"""Programs, entries and packets for tests: built by hand, drawn at random, or damaged."""
