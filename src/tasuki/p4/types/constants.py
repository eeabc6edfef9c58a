"""Chooses the `const`s that give a stored number its meaning.

In p4c's JSON, `const mode_t BLOCKED = mode_t.DENY` looks like `const bit<8> BLOCKED = 2`. If such a constant
changes, a row that was written with its old or its new value may have come to mean something else. That
cannot be where something outside the program fixes what the number means:

| the holder | why its numbers keep their meaning |
|---|---|
| is computed with, or shares its type with standard metadata | They are quantities, or ports. |
| is a key or a register that packets fill | They are what the packets had. |
| is a parameter that goes into a header, and the constant is only assigned | They are what the packets get. |
"""

from tasuki.p4.limits import MAX_FIELD_BITS
from tasuki.p4.types.description import NamedConstants
from tasuki.p4.types.sites import by_site
from tasuki.p4.types.uses import Uses


def named_constants(uses: Uses, holder: str, *, are_listed: bool) -> NamedConstants | None:
    group, bits = uses.group(holder), uses.bits[holder]
    if (
        not (group.const_uses and 0 < bits <= MAX_FIELD_BITS)
        or group.is_a_quantity
        or _is_filled_by_packets(uses, holder)
    ):
        return None
    goes_into_a_header = group.is_in_a_header and holder.startswith("parameter ")
    met = [
        (each.site, each.number) for each in group.const_uses if not (goes_into_a_header and each.is_assigned)
    ]
    return NamedConstants(by_site(met, bits), are_listed) if met else None


def _is_filled_by_packets(uses: Uses, holder: str) -> bool:
    reached, waiting = set(uses.sources[holder]), list(uses.sources[holder])
    while waiting:
        further = uses.sources[waiting.pop()] - reached
        reached |= further
        waiting += further
    return not uses.from_packets.isdisjoint((holder, *reached))
