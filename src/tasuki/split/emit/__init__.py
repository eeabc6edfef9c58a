"""Writes each part of a split as a program that a stock simple_switch runs."""

from tasuki.split.emit.link import received_fields
from tasuki.split.emit.outline import outlines_of
from tasuki.split.emit.segment import segment_program

__all__ = ["outlines_of", "received_fields", "segment_program"]
