"""Where simple_switch_grpc departs from the P4Runtime specification.

docs/reference/controllers.md lists the same.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

from finsy.proto import p4r

from benchmarks.p4runtime.operations import Part
from tests.support.p4runtime import IDS, INSERT


class Outcome(NamedTuple):
    status: str
    found: tuple[Any, ...] = ()


@dataclass(frozen=True)
class Difference:
    part: Part
    ours: Outcome
    stock: Outcome
    batch: Sequence[Part] = ()
    refused: Sequence[Part] = ()
    """The earlier updates of the batch that both have refused."""

    @property
    def verb(self) -> str:
        return "READ" if self.part.verb is None else p4r.Update.Type.Name(self.part.verb)

    @property
    def statuses(self) -> tuple[str, str]:
        return self.ours.status, self.stock.status

    def __str__(self) -> str:
        flaw = f" ({self.part.flaw})" if self.part.flaw else ""
        return f"{self.verb} {self.part.subject}{flaw}: {self.ours.status} here, {self.stock.status} there"


class Departure(NamedTuple):
    name: str
    explains: Callable[[Difference], bool]


def _is(difference: Difference, subject: str, ours: str, *stock: str) -> bool:
    """With no statuses given for the stock switch, any will do."""
    is_stocks = not stock or difference.stock.status in stock
    return difference.part.subject.startswith(subject) and difference.ours.status == ours and is_stocks


def _entry_in(message: Any) -> Any:
    return getattr(message, "table_entry", message)


def _names_a_profile(d: Difference) -> bool:
    return d.part.subject.endswith(("indirect", "spread", "spread_at_once"))


def _ignores_const_entries(d: Difference) -> bool:
    if getattr(_entry_in(d.part.message), "table_id", 0) != IDS["fixed"]:
        return False
    sets_only_a_count = d.part.subject == "direct counter" or d.part.flaw == "no action"
    if sets_only_a_count and d.statuses in (("OK", "INVALID_ARGUMENT"), ("NOT_FOUND", "INVALID_ARGUMENT")):
        return True
    return _is(d, "entry", "PERMISSION_DENIED", "UNKNOWN", "NOT_FOUND")


def _needs_an_action(d: Difference) -> bool:
    is_without_one = (d.verb, d.part.flaw) == ("MODIFY", "no action")
    return is_without_one and any(_is(d, "entry", ours, "INVALID_ARGUMENT") for ours in ("OK", "NOT_FOUND"))


def _repeats_members(d: Difference) -> bool:
    distinct = {each.SerializeToString(): each for each in d.stock.found}
    return _is(d, "member", "OK", "OK") and tuple(distinct.values()) == d.ours.found


def _ignores_priority(d: Difference) -> bool:
    if d.statuses != ("OK", "OK") or not d.part.subject.startswith(("entry", "direct counter")):
        return False
    wanted = _entry_in(d.part.message).priority
    return d.ours.found == tuple(each for each in d.stock.found if _entry_in(each).priority == wanted)


def _counts_an_entry_of_its_batch(d: Difference) -> bool:
    if not _is(d, "direct counter", "OK", "INVALID_ARGUMENT"):
        return False
    table_id = d.part.message.table_entry.table_id
    return any(part.verb == INSERT and getattr(part.message, "table_id", 0) == table_id for part in d.batch)


def _has_two_faults(d: Difference) -> bool:
    """A bad group that also exists or is missing, or a row for a missing member that also has no room."""
    if d.part.subject == "group":
        faults = {"INVALID_ARGUMENT", "RESOURCE_EXHAUSTED", "NOT_FOUND"}
        return d.ours.status in faults and d.stock.status in {*faults, "ALREADY_EXISTS"}
    is_in_the_way = d.ours.status in ("ALREADY_EXISTS", "RESOURCE_EXHAUSTED")
    return _names_a_profile(d) and is_in_the_way and d.stock.status in ("INVALID_ARGUMENT", "UNKNOWN")


def _finds_a_half_made_group(d: Difference) -> bool:
    """An insert of this group has failed earlier in the batch, and there it left one."""
    if d.part.subject != "group" or d.statuses not in (("NOT_FOUND", "OK"), ("OK", "ALREADY_EXISTS")):
        return False
    failed = (part.message for part in d.refused if part.subject == "group" and part.verb == INSERT)
    wanted = d.part.message
    return any(
        (each.action_profile_id, each.group_id) == (wanted.action_profile_id, wanted.group_id)
        for each in failed
    )


def _echoes_a_key(d: Difference) -> bool:
    """The counts are the same, and the stock switch gives the key back just as it was asked for."""
    if (d.verb, d.part.flaw) != ("READ", "leading zeros") or not _is(d, "direct counter", "OK", "OK"):
        return False
    is_echoed = [each.table_entry for each in d.stock.found] == [d.part.message.table_entry]
    return is_echoed and [each.data for each in d.stock.found] == [each.data for each in d.ours.found]


HALF_DONE_GROUP = Departure("A write to a group that fails is left half done", _finds_a_half_made_group)
"""Most often the statuses are the same, and only the states are not."""

DEPARTURES = (
    Departure(
        "It has no registers", lambda d: d.part.subject == "register" and d.stock.status == "UNIMPLEMENTED"
    ),
    Departure(
        "It takes an empty byte string for 0",
        lambda d: d.part.flaw in ("empty value", "empty parameter") and _is(d, "", "INVALID_ARGUMENT"),
    ),
    Departure(
        "It ignores `is_const`", lambda d: d.part.flaw == "is_const" and _is(d, "", "INVALID_ARGUMENT")
    ),
    Departure("It does not know a table's const entries", _ignores_const_entries),
    Departure(
        "It looks for entries in a table with no key",
        lambda d: _is(d, "entry of keyless", "INVALID_ARGUMENT", "UNKNOWN", "NOT_FOUND"),
    ),
    Departure(
        "A full table is `UNKNOWN` or `INTERNAL`",
        lambda d: _is(d, "entry", "RESOURCE_EXHAUSTED", "UNKNOWN", "INTERNAL"),
    ),
    Departure(
        "A profile takes more members than its size", lambda d: _is(d, "member", "RESOURCE_EXHAUSTED", "OK")
    ),
    Departure(
        "A member or group in use is `UNKNOWN`", lambda d: _is(d, "", "FAILED_PRECONDITION", "UNKNOWN")
    ),
    Departure(
        "A member or group that nothing uses any more may not be deleted",
        lambda d: (
            d.verb == "DELETE" and (_is(d, "member", "OK", "UNKNOWN") or _is(d, "group", "OK", "UNKNOWN"))
        ),
    ),
    Departure(
        "An entry cannot name an empty group",
        lambda d: (
            _is(d, "entry of spread", "OK", "UNKNOWN") and d.part.message.action.action_profile_group_id > 0
        ),
    ),
    Departure("A weighted member is read several times", _repeats_members),
    HALF_DONE_GROUP,
    Departure(
        "A missing member or group is `INVALID_ARGUMENT`",
        lambda d: _names_a_profile(d) and _is(d, "entry", "NOT_FOUND", "INVALID_ARGUMENT"),
    ),
    Departure(
        "An indirect table's default entry is `INVALID_ARGUMENT`",
        lambda d: _names_a_profile(d) and _is(d, "default", "PERMISSION_DENIED", "INVALID_ARGUMENT"),
    ),
    Departure(
        "A one-shot group that is too large is `RESOURCE_EXHAUSTED`",
        lambda d: _is(d, "entry of spread_at_once", "INVALID_ARGUMENT", "RESOURCE_EXHAUSTED"),
    ),
    Departure(
        "A read by match needs a priority",
        lambda d: (d.verb, d.part.flaw) == ("READ", "priority") and _is(d, "", "OK", "INVALID_ARGUMENT"),
    ),
    Departure(
        "A direct counter's missing entry is `INVALID_ARGUMENT`",
        lambda d: _is(d, "direct counter", "NOT_FOUND", "INVALID_ARGUMENT"),
    ),
    Departure("A direct counter is read with its key's leading zeros", _echoes_a_key),
    Departure("A read with no match ignores its priority", _ignores_priority),
    Departure("An index past the end is `UNKNOWN`", lambda d: _is(d, "counter", "OUT_OF_RANGE", "UNKNOWN")),
    Departure(
        "It cannot write to all of a counter's or a meter's cells",
        lambda d: d.part.flaw == "no index" and _is(d, "counter", "OK", "UNIMPLEMENTED"),
    ),
    Departure(
        "It lets a counter be deleted",
        lambda d: d.verb == "DELETE" and "counter" in d.part.subject and _is(d, "", "INVALID_ARGUMENT", "OK"),
    ),
    Departure("A `MODIFY` of a row needs an action", _needs_an_action),
    Departure("Of an update's two faults, each names another", _has_two_faults),
    Departure("Counters are set after a batch's entries", _counts_an_entry_of_its_batch),
)


def departure_for(difference: Difference) -> Departure | None:
    return next((departure for departure in DEPARTURES if departure.explains(difference)), None)
