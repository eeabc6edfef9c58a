"""Keeps the packet loop's rules in step with the entries, and handles the loop's output."""

from tasuki.forwarding.machine.traffic.buffering import NoRoute
from tasuki.forwarding.machine.traffic.core import NodeTraffic
from tasuki.forwarding.machine.traffic.notices import Delivery, Grown, MayGrow, Outgrown, Rewritten, TooBig

__all__ = ["Delivery", "Grown", "MayGrow", "NoRoute", "NodeTraffic", "Outgrown", "Rewritten", "TooBig"]
