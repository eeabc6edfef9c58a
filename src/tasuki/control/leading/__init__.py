"""The I/O shell around the reconciler, for one leader's term. Start at `leader.py`."""
