"""A value set's members, to and from their messages.

A P4Info may divide a member into different fields than the parser's select has keys, so a member is converted
by way of one number.
"""

from collections.abc import Collection, Iterable

from finsy.proto import p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.p4.faults import read_number
from tasuki.p4.settings import Member
from tasuki.p4runtime.pipeline import ValueSetInfo
from tasuki.p4runtime.values import invalid, to_bytes, to_number

MOST_FIELDS_IN_AN_UPDATE = 1 << 15
"""The leader reads them in one step."""


def read_members(value_set: ValueSetInfo, message: p4r.ValueSetEntry) -> list[Member]:
    """Return the members as an entries file would have them."""
    if len(message.members) > value_set.size:
        raise GRPCError(
            Status.RESOURCE_EXHAUSTED, f"{value_set.name!r} has room for {value_set.size} members."
        )
    if len(message.members) * len(value_set.field_bits) > MOST_FIELDS_IN_AN_UPDATE:
        most = f"The members in an update may have {MOST_FIELDS_IN_AN_UPDATE} fields in all."
        raise GRPCError(Status.RESOURCE_EXHAUSTED, most)
    numbers = [_read_member(value_set, member) for member in message.members]
    if len(set(numbers)) < len(numbers):
        raise GRPCError(Status.ALREADY_EXISTS, "The value set has a member twice.")
    return [[hex(value) for value in _divided(number, value_set.key_bits)] for number in numbers]


def write_members(value_set: ValueSetInfo) -> p4r.ValueSetEntry:
    message = p4r.ValueSetEntry(value_set_id=value_set.id)
    for member in value_set.members:
        given = member if isinstance(member, list) else [member]
        keys, match = map(read_number, given, value_set.key_bits), message.members.add().match
        fields = redivided(keys, value_set.key_bits, value_set.field_bits.values())
        for field_id, value in zip(value_set.field_bits, fields, strict=True):
            match.add(field_id=field_id).exact.value = to_bytes(value)
    return message


def _read_member(value_set: ValueSetInfo, member: p4r.ValueSetMember) -> int:
    fields = member.match[: len(value_set.field_bits)]
    given = {field.field_id: field for field in fields}
    if any(not field.HasField("exact") for field in fields):
        raise GRPCError(Status.UNIMPLEMENTED, "A value set's members are matched exactly.")
    if len(given) < len(member.match) or given.keys() != value_set.field_bits.keys():
        raise invalid(
            f"A member of {value_set.name!r} needs each of fields {list(value_set.field_bits)} once."
        )
    values = [to_number(given[n].exact.value, bits, f"Field {n}") for n, bits in value_set.field_bits.items()]
    return _joined(values, value_set.field_bits.values())


def redivided(values: Iterable[int], widths: Iterable[int], new_widths: Collection[int]) -> list[int]:
    """Join a member's values, and cut the bits into values of other widths."""
    return _divided(_joined(values, widths), new_widths)


def _joined(values: Iterable[int], widths: Iterable[int]) -> int:
    number = 0
    for value, bits in zip(values, widths, strict=True):
        number = number << bits | value
    return number


def _divided(number: int, widths: Collection[int]) -> list[int]:
    values, bits_left = [], sum(widths)
    for bits in widths:
        bits_left -= bits
        values.append((number >> bits_left) % (1 << bits))
    return values
