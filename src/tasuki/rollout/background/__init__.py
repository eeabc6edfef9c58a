"""Carries out moves, and searches for better splits and routes. Start at `upkeep.py`."""
