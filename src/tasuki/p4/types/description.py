"""The types of everything that holds state in one version of a program."""

from collections.abc import Mapping
from typing import Literal

import msgspec

from tasuki.values.digests import digest
from tasuki.values.records import Record

ERROR = "error"
SIGNED, UNSIGNED = "int", "bit"
"""How a declaration names a type that is no enum."""
INDEX_PREFIX = "index of "
ENUM_BITS = 32
"""The width that p4c gives to `error`, and to an enum without values."""

Sign = Literal["unsigned", "signed", "unseen", "cast"]
"""p4c's JSON gives no sign to a parameter or a register. It is `unseen` if no use shows it either, and `cast`
if the only uses that bear on it are casts from or to a signed type."""


class Enum(Record, frozen=True):
    """`members` has each name's number in hexadecimal, since it may be too wide for a stored number.

    An enum that `has_values` is one such as `enum bit<8>`, whose source gives the numbers.
    """

    members: Mapping[str, str]
    bits: int = ENUM_BITS
    has_values: bool = False

    def numbers(self) -> dict[str, int]:
        return {name: int(digits, 16) for name, digits in self.members.items()}


class UnnamedMembers(Record, frozen=True):
    """The members of an enum with values that a holder may meet. p4c's JSON does not name them.

    `by_action` has the assigned ones' numbers in the order of the code, with "" for all that is outside
    actions. `by_site` has each constant that may be a member, by a digest of its site: see `sites.py`.
    `declaration` is a digest of what p4c quotes of the enum's declaration. The enum `is_listed` if the source
    or a P4Info gives its names. Two versions that both list it are compared by those.
    """

    by_action: tuple[tuple[str, tuple[str, ...]], ...]
    declaration: str
    is_listed: bool = False
    by_site: tuple[tuple[str, tuple[str, ...]], ...] = ()


class NamedConstants(Record, frozen=True):
    """The numbers of the `const`s that a holder meets, by a digest of each site: see `constants.py`.

    p4c's JSON does not show whether a `const` is a member of an enum. The holder's enums `are_listed` if the
    source or a P4Info gives their names. Two versions that both list them are compared by those.
    """

    by_site: tuple[tuple[str, tuple[str, ...]], ...]
    are_listed: bool = False


class ValueType(Record, frozen=True, omit_defaults=True):
    """The type of a key, a parameter, a cell, a value set's field or an array's index.

    It may be any of the `enums`, or a plain number. If it `is_proven`, it is the only one of the `enums`.
    `constants` is a digest of the constants that the program gives it or compares it with, if there are any.
    Only a type that is signed, or may be, has its `bits`.
    """

    sign: Sign = "unsigned"
    enums: tuple[str, ...] = ()
    is_proven: bool = False
    constants: str = ""
    bits: int = 0
    unnamed: UnnamedMembers | None = None
    named_constants: NamedConstants | None = None


PLAIN_NUMBER = ValueType()


class Types(Record, frozen=True, omit_defaults=True):
    """`values` is by holder, and lacks those of a `PLAIN_NUMBER`. `units` is by meter.

    `counted_tables` has the table of each direct counter, and `tables` names all that have keys, if there is
    such a counter. `code` is a digest of the program without the constants that may be members of an enum.
    What an earlier release stored without types is not `is_described`, and follows an edit as it is.
    """

    values: Mapping[str, ValueType] = {}
    enums: Mapping[str, Enum] = {}
    units: Mapping[str, str] = {}
    counted_tables: Mapping[str, str] = {}
    tables: tuple[str, ...] = ()
    code: str = ""
    is_described: bool = False

    def of(self, holder: str) -> ValueType:
        return self.values.get(holder, PLAIN_NUMBER)

    def outline(self) -> str:
        """Return a digest. Between two versions that have the same, all state keeps its meaning."""
        typed = {
            h: (v.sign, v.enums, v.is_proven, v.bits) for h, v in self.values.items() if v.enums or v.bits
        }
        unnamed = {holder: each.unnamed for holder, each in self.values.items() if each.unnamed}
        named = {holder: each.named_constants for holder, each in self.values.items() if each.named_constants}
        parts = typed, self.enums, self.units, self.counted_tables, unnamed, named
        return digest(msgspec.json.encode(parts, order="sorted"))[:16]


def key_holder(table: str, key: str) -> str:
    return f"key {key} of table {table}"


def parameter_holder(action: str, parameter: str) -> str:
    return f"parameter {parameter} of action {action}"


def register_holder(register: str) -> str:
    return f"register {register}"


def index_holder(array: str) -> str:
    """Name the index of a register, a counter or a meter. It is described only if it may be an enum."""
    return f"{INDEX_PREFIX}{array}"


def value_set_holder(value_set: str, position: int) -> str:
    """Name the field that is matched against the key at one position of a select."""
    return f"field {position + 1} of value set {value_set}"
