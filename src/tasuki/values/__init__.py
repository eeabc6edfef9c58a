"""Helpers for plain values: their base class, digests, batches, remembered results and text."""
