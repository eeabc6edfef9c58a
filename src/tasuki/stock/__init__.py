"""Links the segments that one switch holds, of any tenants, into one program for a stock BMv2 switch.

frame      the header that a packet has on every link, and the orders of the switch's agent
base       takes a packet in and sends it on, or gives it to the agent
memory     the one array that holds all registers, counters and digests
refusals   what a stock switch would not run rightly
arithmetic guards the operations that would abort BMv2
renaming   gives a segment names of its own
tables     lets one table hold the rows of several versions and revisions
slots      where a segment's tables and state are
embedding  makes a segment behave as if it had the switch to itself
linker     joins the base and the segments
rows       makes the rows of the linked tables
p4info     describes the result to a P4Runtime client

`tasuki.stock_agent` drives the switch.
"""

from tasuki.stock.frame import HEADER_BYTES, FrameKind, LinkHeader, SwitchOrder
from tasuki.stock.linker import Linked, link
from tasuki.stock.p4info import p4info_of
from tasuki.stock.refusals import refusal_of, refusal_of_groups, require_linkable

__all__ = [
    "HEADER_BYTES",
    "FrameKind",
    "LinkHeader",
    "Linked",
    "SwitchOrder",
    "link",
    "p4info_of",
    "refusal_of",
    "refusal_of_groups",
    "require_linkable",
]
