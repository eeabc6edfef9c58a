"""A node's reports on their way to the leader: what each must carry, and which the leader is waiting for.

A stream delivers every report that was put on it, in order. So each travels as a patch to the one before,
and costs what has changed, however many deployments cross the node.
"""

import typing
from collections.abc import Mapping
from typing import Any

import msgspec
from msgspec import structs

from tasuki.forwarding.node import NodeReport, NodeRoutes, Phase, Progress
from tasuki.forwarding.patches import patch_between, patched

UNAWAITED_WITHIN_S = 0.5
"""How long a node may keep news that is not awaited. Most of it is overtaken before then."""

NO_REPORT = NodeReport(boot="", sequence=0)
"""What a stream's first report is a patch to."""

ReportPatch = Mapping[str, Any]
"""The fields of a `NodeReport` that have changed. A field that is a mapping is itself given as a patch."""

_FIELDS = typing.get_type_hints(NodeReport)
_MAPPINGS = {
    name: typing.get_args(kind) for name, kind in _FIELDS.items() if typing.get_origin(kind) is Mapping
}
_NEVER_AWAITED = frozenset(
    {"sequence", "revision", "route_entries", "counts", "once_admitted", "waiting", "clock_s", "uptime_s"}
    | {"slow_path_packets", "slow_path_turns", "link_mbps"}
)
_UNTROUBLED = Progress(Phase.INSTALLED).troubles


def _patch_type() -> Any:
    make: Any = typing.TypedDict
    patches = {name: dict.__class_getitem__((key, value | None)) for name, (key, value) in _MAPPINGS.items()}
    return make("ReportPatch", _FIELDS | patches, total=False)


_decode = msgspec.msgpack.Decoder(tuple.__class_getitem__((bool, _patch_type()))).decode


def report_patch(last: NodeReport, report: NodeReport) -> ReportPatch:
    patch = {}
    for name in _FIELDS:
        if (old := getattr(last, name)) != (new := getattr(report, name)):
            patch[name] = patch_between(old, new) if name in _MAPPINGS else new
    return patch


def encode_report(last: NodeReport, patch: ReportPatch) -> bytes:
    return msgspec.msgpack.encode((last is NO_REPORT, patch))


def decode_report(last: NodeReport, encoded: bytes) -> NodeReport:
    """Return the whole report. `last` is ignored if a new stream has begun."""
    is_first, patch = _decode(encoded)
    base = NO_REPORT if is_first else last
    for name in patch.keys() & _MAPPINGS.keys():
        patch[name] = patched(getattr(base, name), patch[name])
    return structs.replace(base, **patch)


def is_awaited(last: NodeReport, patch: ReportPatch, routes: Mapping[int, NodeRoutes]) -> bool:
    """Say whether the leader may be waiting for anything in a patch. A wrong answer only costs time."""
    if not _NEVER_AWAITED.issuperset(patch.keys() - {"generations"}):
        return True
    changed = patch.get("generations", {}).items()
    return any(_is_step_awaited(last.generations.get(n), progress, routes.get(n)) for n, progress in changed)


def _is_step_awaited(before: Progress | None, after: Progress | None, routes: NodeRoutes | None) -> bool:
    """A node has no `routes` of a generation that it has removed, or has got by invitation."""
    if after is None:
        return before is None or before.phase is not Phase.CLOSED
    if routes is None or after.troubles != (before.troubles if before else _UNTROUBLED):
        return True
    if before and (before.severed, before.restored) != (after.severed, after.restored):
        return True  # Losses are read from these.
    if before and before.phase is after.phase:
        return False
    if after.phase is Phase.INSTALLED:
        return bool(routes.bindings)  # A host is then sent the written entries.
    if after.phase in (Phase.AWAKE, Phase.SUPERSEDED):
        return bool(routes.ports or routes.invitations)  # Packets enter here, so this makes a version live.
    return True
