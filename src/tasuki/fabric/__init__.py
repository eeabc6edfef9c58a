"""Topology, switch limits, and what a table costs."""

from tasuki.fabric.audit import layout_faults, overuse, stage_use, sum_stage_use
from tasuki.fabric.cost import array_need, needs_of, table_blocks
from tasuki.fabric.documents import (
    check_endpoints,
    dump_fabric,
    dump_service,
    is_foreign_topology,
    load_fabric,
    load_service,
    parse_document,
    parse_value,
    read_service,
    wrong_target,
)
from tasuki.fabric.needs import ArrayNeed, Needs, StageLayout, StageUse, TableNeed
from tasuki.fabric.packing import free_room, pack
from tasuki.fabric.refusal import Reason, Refusal
from tasuki.fabric.service import STOCK_TAG_BYTES, TAG_BYTES, Demand, Port, Service
from tasuki.fabric.topology import (
    Cabling,
    Endpoint,
    Fabric,
    Link,
    RiskGroup,
    StockSwitch,
    Switch,
    SwitchModel,
)

CARRIED_HEADER_PREFIX = "tasuki_out"
"""A segment emits its carried values in headers with this prefix, so a switch can measure them."""

__all__ = [
    "CARRIED_HEADER_PREFIX",
    "STOCK_TAG_BYTES",
    "TAG_BYTES",
    "ArrayNeed",
    "Cabling",
    "Demand",
    "Endpoint",
    "Fabric",
    "Link",
    "Needs",
    "Port",
    "Reason",
    "Refusal",
    "RiskGroup",
    "Service",
    "StageLayout",
    "StageUse",
    "StockSwitch",
    "Switch",
    "SwitchModel",
    "TableNeed",
    "array_need",
    "check_endpoints",
    "dump_fabric",
    "dump_service",
    "free_room",
    "is_foreign_topology",
    "layout_faults",
    "load_fabric",
    "load_service",
    "needs_of",
    "overuse",
    "pack",
    "parse_document",
    "parse_value",
    "read_service",
    "stage_use",
    "sum_stage_use",
    "table_blocks",
    "wrong_target",
]
