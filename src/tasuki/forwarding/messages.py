"""What neighbours tell each other, in order with their packets. `entry` is an index on the receiver."""

import msgspec

Stamp = tuple[int, int]


class _Message(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class Bind(_Message, frozen=True):
    """The sender has installed this generation, and ties its edges to this session."""

    generation: int


class Unbind(_Message, frozen=True):
    """The sender will never use this generation on this session."""

    generation: int


class Commit(_Message, frozen=True):
    deployment: str
    generations: tuple[int, ...]


class Close(_Message, frozen=True):
    """Nothing more follows on one edge. On a route of register writes, `whole` says that none is missing."""

    generation: int
    entry: int
    whole: bool = False


class Confirm(_Message, frozen=True):
    """Every edge of this generation from the receiver to the sender has closed."""

    generation: int


class Writes(_Message, frozen=True):
    """Absolute values of some cells. With `replace`, all the others are zero."""

    generation: int
    entry: int
    register: str
    stamp: Stamp
    cells: bytes
    replace: bool


Message = Bind | Unbind | Commit | Close | Confirm | Writes
