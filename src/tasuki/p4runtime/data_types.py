"""The types of digests and of registers' cells, and how their values are written as `P4Data`.

A switch has only numbers. p4c flattens structs and headers in the order of their members, and numbers the
members of a plain `enum` and of `error` in the order in which the P4Info lists them.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property

from finsy.proto import p4d, p4t

from tasuki.errors import InputError
from tasuki.p4runtime.values import to_bytes, to_signed_bytes
from tasuki.values.digests import digest

_DEEPEST_NESTING = 16
_MOST_NESTED_MEMBERS = 1 << 16
_ENUM_BITS = 32


@dataclass(frozen=True)
class DataType:
    """`kind` is the field of `P4Data` that holds a value. `names` are those of the members, or of the values.

    `signed_bits` is 0 for an unsigned type. `translated` is the name of a translated type, and `enum`
    that of an enum. `bits` is the width of a lone number in the program, or 0 if the P4Info does not give it.
    """

    kind: str = "bitstring"
    members: tuple["DataType", ...] = ()
    names: tuple[str, ...] = ()
    signed_bits: int = 0
    translated: str = ""
    bits: int = 0
    enum: str = ""

    @property
    def is_struct_like(self) -> bool:
        return self.kind in ("struct", "tuple")

    @cached_property
    def count(self) -> int:
        """How many numbers make up a value."""
        return sum(each.count for each in self.members) if self.is_struct_like or self.kind == "header" else 1

    @cached_property
    def is_plain(self) -> bool:
        """Whether it is a struct or a tuple of unsigned bit strings."""
        return self.is_struct_like and all(m.kind == "bitstring" and not m.signed_bits for m in self.members)

    @property
    def fingerprint(self) -> str:
        """This differs for two types that give the same numbers different meanings."""
        members = [each.fingerprint for each in self.members]
        return digest(repr((self.kind, self.names, self.signed_bits, members)).encode())

    def leaves(self) -> list["DataType"]:
        """Return the types that are left once structs and tuples are taken apart."""
        return [leaf for each in self.members for leaf in each.leaves()] if self.is_struct_like else [self]

    def widths(self) -> list[int]:
        """Return the width of each number that makes up a value."""
        return [bits for each in self.members for bits in each.widths()] if self.members else [self.bits]

    def write(self, numbers: Sequence[int]) -> p4d.P4Data:
        """Too many or too few numbers, as with another program's P4Info, are written as plain bit strings."""
        if len(numbers) == self.count:
            return self._write(iter(numbers))
        members = [p4d.P4Data(bitstring=to_bytes(each)) for each in numbers]
        return members[0] if len(members) == 1 and not self.is_struct_like else self._made_of(members)

    def _made_of(self, members: Sequence[p4d.P4Data]) -> p4d.P4Data:
        whole = p4d.P4StructLike(members=members)
        return p4d.P4Data(tuple=whole) if self.kind == "tuple" else p4d.P4Data(struct=whole)

    def _write(self, numbers: Iterator[int]) -> p4d.P4Data:
        if self.is_struct_like:
            return self._made_of([each._write(numbers) for each in self.members])
        if self.kind == "header":  # p4c leaves the validity bit out of a digest.
            fields = [each._bytes_of(next(numbers)) for each in self.members]
            return p4d.P4Data(header=p4d.P4Header(is_valid=True, bitstrings=fields))
        data, number = p4d.P4Data(), next(numbers)
        if self.kind == "bool":
            data.bool = bool(number)
        elif self.kind in ("enum", "error"):
            setattr(data, self.kind, self.names[number] if number < len(self.names) else hex(number))
        else:
            setattr(data, self.kind, self._bytes_of(number))
        return data

    def _bytes_of(self, number: int) -> bytes:
        return to_signed_bytes(number, self.signed_bits) if self.signed_bits > 0 else to_bytes(number)


def _bit_string(spec: p4t.P4BitstringLikeTypeSpec) -> DataType:
    return DataType(signed_bits=spec.int.bitwidth, bits=spec.bit.bitwidth or spec.int.bitwidth)


class DataTypes:
    """Looks up the types of one P4Info, whose structs could otherwise nest without end."""

    def __init__(self, info: p4t.P4TypeInfo) -> None:
        self.info = info
        self._nested_members = 0

    def of(self, spec: p4t.P4DataTypeSpec, depth: int = 0) -> DataType:
        self._count(1, depth)
        info, found = self.info, _bit_string(spec.bitstring)
        match spec.WhichOneof("type_spec"):
            case "bool":
                found = DataType("bool", bits=1)
            case "serializable_enum":
                enum = info.serializable_enums.get(spec.serializable_enum.name)
                bits = enum.underlying_type.bitwidth if enum else 0
                found = DataType("enum_value", bits=bits, enum=spec.serializable_enum.name)
            case "enum" if spec.enum.name in info.enums:
                names = tuple(each.name for each in info.enums[spec.enum.name].members)
                found = DataType("enum", names=names, bits=_ENUM_BITS, enum=spec.enum.name)
            case "error":
                found = DataType("error", names=tuple(info.error.members), bits=_ENUM_BITS)
            case "tuple":
                found = DataType("tuple", tuple(self.of(each, depth + 1) for each in spec.tuple.members))
            case "struct" if spec.struct.name in info.structs:
                members = info.structs[spec.struct.name].members
                types = tuple(self.of(each.type_spec, depth + 1) for each in members)
                return DataType("struct", types, tuple(each.name for each in members))
            case "header" if spec.header.name in info.headers:
                fields = info.headers[spec.header.name].members
                types = tuple(_bit_string(each.type_spec) for each in fields)
                found = DataType("header", types, tuple(each.name for each in fields))
            case "new_type" if spec.new_type.name in info.new_types:
                new = info.new_types[spec.new_type.name]
                if new.HasField("original_type"):
                    return self.of(new.original_type, depth + 1)
                found = DataType(translated=spec.new_type.name)
        self._count(len(found.names), depth + 1)
        return found

    def _count(self, members: int, depth: int) -> None:
        self._nested_members += members if depth > 1 else 0
        if depth > _DEEPEST_NESTING or self._nested_members > _MOST_NESTED_MEMBERS:
            raise InputError(
                f"types may be nested {_DEEPEST_NESTING} deep, with {_MOST_NESTED_MEMBERS} nested members"
            )
