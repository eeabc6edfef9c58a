"""The forwarding protocol that planners write and nodes follow. See docs/forwarding.md."""

from tasuki.forwarding.entries import (
    Action,
    Deliver,
    Entry,
    Export,
    Forward,
    Hop,
    Import,
    Ingress,
    Register,
    Run,
)
from tasuki.forwarding.node import (
    Binding,
    LoadedSegment,
    NodeConfig,
    NodeReport,
    NodeRoutes,
    Phase,
    Pipeline,
    Progress,
)

__all__ = [
    "Action",
    "Binding",
    "Deliver",
    "Entry",
    "Export",
    "Forward",
    "Hop",
    "Import",
    "Ingress",
    "LoadedSegment",
    "NodeConfig",
    "NodeReport",
    "NodeRoutes",
    "Phase",
    "Pipeline",
    "Progress",
    "Register",
    "Run",
]
