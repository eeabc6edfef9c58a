"""Proves on a copy of the state that a rollout or a drain can finish. Start at `rehearsal.py`."""
