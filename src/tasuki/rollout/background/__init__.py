"""Moves and better splits that nobody asked for. Start at `upkeep.py`."""
