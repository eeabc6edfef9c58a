"""Random writes and reads for the program with one of everything. One in five has a flaw.

Values come from small ranges, so that entries collide, tables fill, and what is modified often exists.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from random import Random
from typing import Any

from finsy.proto import p4i, p4r

from tests.support.p4runtime import DELETE, IDS, INSERT, MODIFY, P4INFO, number

FLAWED_SHARE = 0.2

_TABLES = {table.preamble.alias: table for table in P4INFO.tables}
_ACTIONS = {action.preamble.id: action for action in P4INFO.actions}
_PROFILES = {"plain_profile": "indirect", "selector": "spread"}
_UNKNOWN_ID = 0x0200_0001


@dataclass
class Part:
    """An update, or with no verb what a read asks for. `subject` and `flaw` say what sort it is."""

    verb: int | None
    message: Any
    subject: str
    flaw: str = ""


def random_operation(random: Random) -> list[Part]:
    """Return a read of one entity, or a batch of updates."""
    if random.random() < 0.3:
        return [_flawed(random, _read(random))]
    return [_flawed(random, _update(random)) for _ in range(random.choice([1, 1, 1, 2, 4]))]


def everything() -> list[Part]:
    """Return the reads that show all of a switch's state."""
    reads = [Part(None, p4r.CounterEntry(), "counter")]
    for name in _PROFILES:
        reads.append(Part(None, p4r.ActionProfileMember(action_profile_id=IDS[name]), "member"))
    reads.append(Part(None, p4r.ActionProfileGroup(action_profile_id=IDS["selector"]), "group"))
    for name, table in _TABLES.items():
        counted = {"counter_data": {}} if table.direct_resource_ids else {}
        reads.append(Part(None, p4r.TableEntry(table_id=IDS[name], **counted), f"entry of {name}"))
        if not table.implementation_id:
            default = p4r.TableEntry(table_id=IDS[name], is_default_action=True)
            reads.append(Part(None, default, f"default of {name}"))
    return reads


def _update(random: Random) -> Part:
    verb, kind = random.choice([INSERT, INSERT, INSERT, MODIFY, DELETE]), random.random()
    table = random.choice([*_TABLES, "hosts", "routes", "acl", "hosts", "routes", "acl"])
    profile = random.choice([*_PROFILES, "selector"])
    if kind < 0.6:
        return Part(verb, _entry(random, table), f"entry of {table}")
    if kind < 0.67:
        default = p4r.TableEntry(table_id=IDS[table], is_default_action=True)
        if random.random() < 0.7:
            default.action.action.CopyFrom(_action(random, table))
        return Part(MODIFY, default, f"default of {table}")
    if kind < 0.8:
        member = p4r.ActionProfileMember(action_profile_id=IDS[profile], member_id=random.randint(1, 6))
        member.action.CopyFrom(_action(random, _PROFILES[profile]))
        return Part(verb, member, "member")
    if kind < 0.9:
        return Part(verb, _group(random), "group")
    if kind < 0.94:
        cell = p4r.CounterEntry(counter_id=IDS["seen"], index={"index": random.randrange(16)})
        cell.data.CopyFrom(_count(random))
        return Part(MODIFY, cell, "counter")
    if kind < 0.99:
        entry = _key(random, random.choice(["hosts", "acl", "fixed"]))
        return Part(MODIFY, p4r.DirectCounterEntry(table_entry=entry, data=_count(random)), "direct counter")
    cell = p4r.RegisterEntry(register_id=IDS["added"], index={"index": 1}, data={"bitstring": b"\1"})
    return Part(MODIFY, cell, "register")


def _read(random: Random) -> Part:
    table, profile, kind = random.choice(list(_TABLES)), random.choice(list(_PROFILES)), random.random()
    if kind < 0.3:
        return random.choice(everything())
    if kind < 0.35:
        return Part(None, p4r.TableEntry(), "entry of any table")
    if kind < 0.6:
        return Part(None, _key(random, table), f"entry of {table}")
    if kind < 0.7:
        wanted = p4r.ActionProfileMember(action_profile_id=IDS[profile], member_id=random.randint(0, 6))
        return Part(None, wanted, "member")
    if kind < 0.8:
        wanted = p4r.ActionProfileGroup(action_profile_id=IDS["selector"], group_id=random.randint(0, 4))
        return Part(None, wanted, "group")
    if kind < 0.87:
        cell = p4r.CounterEntry(counter_id=IDS["seen"], index={"index": random.randrange(16)})
        return Part(None, cell, "counter")
    if kind < 0.99:
        counted = random.choice(["hosts", "acl", "fixed"])
        entry = random.choice([_key(random, counted), p4r.TableEntry(table_id=IDS[counted])])
        return Part(None, p4r.DirectCounterEntry(table_entry=entry), "direct counter")
    return Part(None, p4r.RegisterEntry(register_id=IDS["added"]), "register")


def _key(random: Random, table: str) -> p4r.TableEntry:
    entry = p4r.TableEntry(table_id=IDS[table], priority=random.randint(1, 2) if table == "acl" else 0)
    fields = _TABLES[table].match_fields
    for field in fields:
        value = random.randrange(24 if len(fields) == 1 else 3) * (1000 if table == "fixed" else 1)
        if field.match_type == field.EXACT:
            entry.match.add(field_id=field.id).exact.value = number(value)
        elif random.random() < 0.7:
            _match_inexactly(field, value, entry.match.add(field_id=field.id), random)
    return entry


def _match_inexactly(field: p4i.MatchField, value: int, into: p4r.FieldMatch, random: Random) -> None:
    if field.match_type == field.LPM:
        into.lpm.prefix_len = random.choice([8, 19, 32])
        into.lpm.value = number(value << (field.bitwidth - into.lpm.prefix_len))
    elif field.match_type == field.TERNARY:
        into.ternary.value, into.ternary.mask = number(value), number(0x0F03)
    elif field.match_type == field.RANGE:
        into.range.low, into.range.high = number(value), number(300)
    else:
        into.optional.value = number(value)


def _entry(random: Random, table: str) -> p4r.TableEntry:
    entry = _key(random, table)
    if table == "spread_at_once":
        for _ in range(random.randint(1, 3)):
            members = entry.action.action_profile_action_set.action_profile_actions
            members.add(action=_action(random, table), weight=random.choice([1, 1, 2, 3]))
    elif table == "spread" and random.random() < 0.5:
        entry.action.action_profile_group_id = random.randint(1, 4)
    elif table in _PROFILES.values():
        entry.action.action_profile_member_id = random.randint(1, 6)
    else:
        entry.action.action.CopyFrom(_action(random, table))
    if random.random() < 0.2:
        entry.metadata, entry.controller_metadata = random.randbytes(3), random.randrange(3)
    if _TABLES[table].direct_resource_ids and random.random() < 0.2:
        entry.counter_data.CopyFrom(_count(random))
    return entry


def _action(random: Random, table: str) -> p4r.Action:
    action = p4r.Action(action_id=random.choice(_TABLES[table].action_refs).id)
    for parameter in _ACTIONS[action.action_id].params:
        action.params.add(param_id=parameter.id, value=number(random.getrandbits(parameter.bitwidth)))
    return action


def _group(random: Random) -> p4r.ActionProfileGroup:
    group = p4r.ActionProfileGroup(action_profile_id=IDS["selector"], group_id=random.randint(1, 4))
    group.max_size = 4 if random.random() < 0.1 else 6
    for member in random.sample(range(1, 7), random.randint(0, 3)):
        group.members.add(member_id=member, weight=random.choice([1, 1, 2, 3]))
    return group


def _count(random: Random) -> p4r.CounterData:
    return p4r.CounterData(packet_count=random.randrange(3), byte_count=random.randrange(1000))


# Flaws

Flaw = tuple[str, Callable[[], object]]


def _flawed(random: Random, part: Part) -> Part:
    if random.random() < FLAWED_SHARE:
        part.flaw, spoil = random.choice(list(_flaws(part)))
        spoil()
    return part


def _setting(message: Any, field: str, value: object) -> Callable[[], None]:
    return lambda: setattr(message, field, value)


def _flaws(part: Part) -> Iterator[Flaw]:
    message = part.message
    if part.verb is not None:
        yield "no verb", _setting(part, "verb", p4r.Update.UNSPECIFIED)
        if part.subject in ("counter", "direct counter") or part.subject.startswith("default"):
            yield "inserted", _setting(part, "verb", INSERT)
            yield "deleted", _setting(part, "verb", DELETE)
    if isinstance(message, p4r.DirectCounterEntry):
        yield "uncounted table", _setting(message.table_entry, "table_id", IDS["routes"])
        yield from _key_flaws(message.table_entry)
    elif isinstance(message, p4r.TableEntry):
        yield from _key_flaws(message)
        if part.verb is not None:
            yield from _entry_flaws(message)
    elif isinstance(message, p4r.CounterEntry | p4r.RegisterEntry):
        yield "negative index", _setting(message.index, "index", -1)
        yield "index past the end", _setting(message.index, "index", 16)
        yield "no index", lambda: message.ClearField("index")
    else:
        yield "unknown id", _setting(message, "action_profile_id", _UNKNOWN_ID)
        if isinstance(message, p4r.ActionProfileMember) and part.verb is not None:
            yield from _action_flaws(message.action)
        elif isinstance(message, p4r.ActionProfileGroup) and message.members:
            yield "weight 0", _setting(message.members[0], "weight", 0)
            yield "member twice", lambda: message.members.append(message.members[0])
            yield "max_size too large", _setting(message, "max_size", 7)


def _key_flaws(entry: p4r.TableEntry) -> Iterator[Flaw]:
    yield "unknown id", _setting(entry, "table_id", _UNKNOWN_ID)
    if not entry.match:
        return
    yield "priority", _setting(entry, "priority", 0 if entry.priority else 5)
    yield "unknown field", _setting(entry.match[-1], "field_id", 9)
    yield "field twice", lambda: entry.match.append(entry.match[0])
    yield "field missing", lambda: entry.match.pop(0)
    last = entry.match[-1]
    kind = last.WhichOneof("field_match_type")
    held, name = getattr(last, kind), "low" if kind == "range" else "value"
    yield "leading zeros", _setting(held, name, bytes(7) + getattr(held, name))
    yield "value too wide", _setting(held, name, b"\xff" * 7)
    yield "empty value", _setting(held, name, b"")
    yield "wrong match type", _setting(last.optional if kind == "exact" else last.exact, "value", b"\1")
    if kind == "lpm":
        yield "prefix 0", _setting(held, "prefix_len", 0)
        yield "prefix too long", _setting(held, "prefix_len", 33)
        yield "bits past the prefix", lambda: held.MergeFrom(type(held)(value=b"\1", prefix_len=8))
    elif kind == "ternary":
        yield "mask 0", _setting(held, "mask", b"\0")
        yield "bits outside the mask", _setting(held, "value", b"\xff")
    elif kind == "range":
        yield "range backwards", _setting(held, "low", b"\xff\xff")


def _entry_flaws(entry: p4r.TableEntry) -> Iterator[Flaw]:
    yield "no action", lambda: entry.ClearField("action")
    yield "idle time-out", _setting(entry, "idle_timeout_ns", 10**9)
    yield "is_const", _setting(entry, "is_const", True)
    yield "counter data", lambda: entry.counter_data.SetInParent()
    if entry.action.HasField("action"):
        yield "member for an action", _setting(entry.action, "action_profile_member_id", 1)
        yield from _action_flaws(entry.action.action)
    else:
        yield "action for a member", _setting(entry.action.action, "action_id", IDS["NoAction"])


def _action_flaws(action: p4r.Action) -> Iterator[Flaw]:
    yield "unknown action", _setting(action, "action_id", 0x0100_0001)
    yield "extra parameter", lambda: action.params.add(param_id=9, value=b"\1")
    if action.params:
        yield "parameter missing", action.params.pop
        yield "parameter too wide", _setting(action.params[0], "value", b"\xff" * 7)
        yield "empty parameter", _setting(action.params[0], "value", b"")
