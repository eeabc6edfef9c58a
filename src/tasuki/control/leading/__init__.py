"""The shell round the reconciler, for one term. Start at `leader.py`."""
