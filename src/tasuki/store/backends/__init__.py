"""The little that is asked of a store, and the two that provide it. Start at `interface.py`."""
