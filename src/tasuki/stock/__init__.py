"""Links the segments that one switch holds, of any tenants, into one program for a stock BMv2 switch.

frame      the header that a packet has on every link
base       the tables that take a packet in, and send it on
refusals   what a stock switch would not run rightly
renaming   gives a segment names of its own
embedding  makes a segment behave as if it had the switch to itself
linker     joins the base and the segments
p4info     describes the result to a P4Runtime client
"""

from tasuki.stock.frame import HEADER_BYTES, Kind, LinkHeader
from tasuki.stock.linker import Linked, link
from tasuki.stock.p4info import p4info_of
from tasuki.stock.refusals import require_linkable

__all__ = ["HEADER_BYTES", "Kind", "LinkHeader", "Linked", "link", "p4info_of", "require_linkable"]
