"""Tasuki splits P4 programs across a fabric of switches, and changes them without losing a packet."""

__version__ = "0.7.0"
