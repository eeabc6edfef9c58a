"""The stored events: how severe each is, which a caller asks for, and which repeat one another."""

import difflib
import math
from collections.abc import Collection, Hashable, Iterable, Iterator
from dataclasses import dataclass
from typing import get_args

from tasuki import api
from tasuki.errors import InputError
from tasuki.rollout import State, TimelineEvent
from tasuki.rollout.model.state import ROUTINE_EVENTS, WRITE_EVENT

REPEATS_WITHIN_S = 300.0

_SEVERITIES: tuple[api.Severity, ...] = get_args(api.Severity)
_ERRORS = (
    "conversion_failed",
    "counts_lost",
    "failed",
    "guard_failed",
    "machine_silent",
    "packets_lost",
    "register_writes_lost",
    "rejected",
    "stranded",
)
_WARNINGS = ("given_up", "live_where_reachable", "outdated", "recovered", "restarted", "restored", "reverted")
"""`recovered` is among them so that a list of what went wrong also says when it ended."""

_OTHER_KINDS = (
    *("acknowledged", "flipped", "live", "paused", "resumed", "rearranged", "deleted", WRITE_EVENT),
    *("history_changed", "brought_back", "purged", "guard_passed"),
    *("maintenance_requested", "maintenance_ended", "move_requested", "move_cancelled", "moved"),
    *("fabric_requested", "fabric_changed", "upgrade_requested", "upgraded", "restarting", "machine_removed"),
    *("stopped", "started", "rotated", "tenant_changed", "tenant_removed", "token_added", "token_removed"),
)
KINDS = frozenset({*_ERRORS, *_WARNINGS, *ROUTINE_EVENTS, *_OTHER_KINDS})

_MOST_NAMED = 8

_Repeats = list[tuple[int, TimelineEvent]]
"""Events with their serials, the latest first."""


@dataclass(frozen=True, slots=True, kw_only=True)
class EventFilter:
    """An event must meet every condition. `severity` is the least that is wanted."""

    after: int = 0
    name: str | None = None
    version: int | None = None
    audited: bool = False
    since_s: float = 0.0
    until_s: float = math.inf
    kinds: Collection[str] = ()
    severity: api.Severity = "info"

    def admits(self, event: TimelineEvent) -> bool:
        return (
            self.since_s <= event.at_s < self.until_s
            and (not self.kinds or event.kind in self.kinds)
            and self.version in (None, event.version)
            and self.name in (None, _subject(event))
            and (bool(event.author) or not self.audited)
            and _SEVERITIES.index(_severity(event)) >= _SEVERITIES.index(self.severity)
        )


def events(state: State, tenant: str | None, wanted: EventFilter, *, folded: bool) -> Iterator[api.Event]:
    """Yield the events that the tenant may see and that are wanted, the latest first."""
    _require_known(state, wanted.kinds)
    found = _found(state, tenant, wanted)
    for repeats in _folded(found) if folded else ([each] for each in found):
        yield _shown(state, repeats)


def _require_known(state: State, kinds: Collection[str]) -> None:
    """An empty answer to a mistyped kind would say that nothing has happened."""
    for kind in sorted(set(kinds) - KINDS):
        if all(event.kind != kind for event in state.events.values()):  # Another release may have stored it.
            nearest = "".join(
                f" Did you mean {each}?" for each in difflib.get_close_matches(kind[:64], KINDS, 1)
            )
            raise InputError(
                f"No event is of the kind {kind[:64]!r}.{nearest} The kinds are {', '.join(sorted(KINDS))}."
            )


def _found(state: State, tenant: str | None, wanted: EventFilter) -> Iterator[tuple[int, TimelineEvent]]:
    """A tenant sees nothing of an earlier or a later tenant of its name."""
    identity = state.tenants[tenant].identity(tenant) if tenant else None
    for serial, event in reversed(state.events.items()):
        if serial <= wanted.after:
            return
        if identity in (None, event.tenant) and wanted.admits(event):
            yield serial, event


def _folded(latest_first: Iterable[tuple[int, TimelineEvent]]) -> list[_Repeats]:
    """Gather the events that say the same, each soon after the last. The audit trail is never folded."""
    gathered: list[_Repeats] = []
    growing: dict[Hashable, _Repeats] = {}
    for serial, event in latest_first:
        message = None if event.kind in ROUTINE_EVENTS else event.message
        likeness = serial if event.author else (event.kind, event.deployment, event.version, message)
        repeats = growing.get(likeness)
        if repeats is None or repeats[-1][1].at_s - event.at_s > REPEATS_WITHIN_S:
            gathered.append(repeats := [])
            growing[likeness] = repeats
        repeats.append((serial, event))
    return gathered


def _shown(state: State, repeats: _Repeats) -> api.Event:
    (serial, latest), (_, first) = repeats[0], repeats[-1]
    subject = _subject(latest)
    switches = tuple(dict.fromkeys(name for _, each in reversed(repeats) for name in each.switches))
    message = latest.message
    if others := [name for name in switches if name not in latest.switches]:
        more = f" and {len(others) - _MOST_NAMED} more" if len(others) > _MOST_NAMED else ""
        message += f" Likewise {', '.join(others[:_MOST_NAMED])}{more}."
    return api.Event(
        serial=serial,
        at_s=latest.at_s,
        kind=latest.kind,
        message=message,
        deployment=subject,
        version=latest.version,
        switches=switches,
        author=latest.author,
        is_of_deleted=bool(subject) and latest.deployment not in state.deployments,
        severity=_severity(latest),
        count=len(repeats),
        first_at_s=first.at_s if len(repeats) > 1 else None,
    )


def _subject(event: TimelineEvent) -> str | None:
    return event.deployment.rpartition("@")[0] if event.deployment else None


def _severity(event: TimelineEvent) -> api.Severity:
    return "error" if event.kind in _ERRORS else "warning" if event.kind in _WARNINGS else "info"
