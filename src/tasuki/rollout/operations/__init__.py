"""Stops, restores, dry runs, and what a status shows."""
