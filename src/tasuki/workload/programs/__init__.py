"""Generates random tenant programs, their entries and packets, and edits of them.

A program is shaped like a data-centre switch's: it takes tags and tunnels off, runs *modules* of
features (`features`) under nested conditions, forwards, and puts tags and tunnels on (`skeleton`).
Fields take their values from small *domains*, which entries and packets share, so that tables get hits.
"""

from tasuki.workload.programs.design import Design, draw_design
from tasuki.workload.programs.edits import edit_entries, edit_tables
from tasuki.workload.programs.packets import ExpectedFlow, draw_flows, draw_packets

__all__ = [
    "Design",
    "ExpectedFlow",
    "draw_design",
    "draw_flows",
    "draw_packets",
    "edit_entries",
    "edit_tables",
]
