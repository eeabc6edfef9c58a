"""The way of a version up to its acknowledgement. Start at `admission.py`."""
