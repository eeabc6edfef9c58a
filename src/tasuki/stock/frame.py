"""The header that a packet has on a link between stock switches. It is an Ethernet header:

    02 generation:24 tag:16 | 02 slot:15 port:9 kind:8 spare:8 | 88b5

No table runs before the parser, so the sender names the `slot` of the segment that the receiver is to run,
and the `port` by which the packet enters that segment. Slot 0 runs none.
"""

import enum
from dataclasses import asdict, dataclass

from tasuki.errors import InputError

ETHER_TYPE = 0x88B5
FIELD_BITS = {
    "destination_lead": 8, "generation": 24, "tag": 16,
    "source_lead": 8, "slot": 15, "port": 9, "kind": 8, "spare": 8,
    "ether_type": 16,
}  # fmt: skip
HEADER_BYTES = sum(FIELD_BITS.values()) // 8

_LOCAL_UNICAST = 0x02
_FIXED = {
    "destination_lead": _LOCAL_UNICAST,
    "source_lead": _LOCAL_UNICAST,
    "spare": 0,
    "ether_type": ETHER_TYPE,
}


class Kind(enum.IntEnum):
    """Only `DATA` is a tenant's. The other kinds cross one link, from CPU port to CPU port."""

    DATA = 0
    MARKER = 1
    PROBE = 2


@dataclass(frozen=True, slots=True)
class LinkHeader:
    generation: int
    tag: int
    slot: int = 0
    port: int = 0
    kind: int = Kind.DATA

    def pack(self) -> bytes:
        values, packed = _FIXED | asdict(self), 0
        for name, bits in FIELD_BITS.items():
            if not 0 <= values[name] < 1 << bits:
                raise InputError(f"A link header's {name} has {bits} bits, and cannot be {values[name]}.")
            packed = packed << bits | values[name]
        return packed.to_bytes(HEADER_BYTES)

    @classmethod
    def of(cls, frame: bytes) -> "LinkHeader":
        packed, values = int.from_bytes(frame[:HEADER_BYTES]), {}
        for name, bits in reversed(FIELD_BITS.items()):
            packed, values[name] = divmod(packed, 1 << bits)
        if len(frame) < HEADER_BYTES or values["ether_type"] != ETHER_TYPE:
            raise InputError("The frame does not begin with a link header.")
        return cls(**{name: value for name, value in values.items() if name not in _FIXED})
