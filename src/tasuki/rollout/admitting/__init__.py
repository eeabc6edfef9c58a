"""Admits a version: all the steps up to its acknowledgement. Start at `admission.py`."""
