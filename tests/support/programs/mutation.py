"""Damages programs and entries, and checks that the damage ends in an `InputError` or in nothing."""

import json
from random import Random
from typing import Any

from tasuki import p4
from tasuki.errors import InputError

_ODD_VALUES = (
    None, True, 0, 1, -1, 7, 64, 511, 16384, 2**31 - 1, 2**64, 1.5, [], {}, [[]], [0, 0], ["a", "b"],
    "", "0x", "0x0", "-0x1", "0xffffffffffffffffff", "\ud800", "1.2.3", "::1",
    "$valid$", "standard_metadata", "default", "__HIT__", "lpm", "range",
    "<<", ">>", "*", "/", "%", "?", "sat_cast", "valid", "access_field", "dereference_header_stack",
    "size_stack", "_jump", "_jump_if_zero", "push", "exit", "truncate",
    "lookahead", "stack_field", "header", "local",
)  # fmt: skip


class Mutator:
    """Changes a few places of one JSON document at a time, and puts them back."""

    def __init__(self, document: bytes) -> None:
        self._root = json.loads(document)
        self._places: list[tuple[Any, Any, object]] = []
        self._by_key: dict[object, list[Any]] = {}
        self._collect(self._root, None)

    def _collect(self, node: Any, name: object) -> None:
        for key in list(node) if isinstance(node, dict) else range(len(node)):
            if key == "source_info":
                del node[key]
                continue
            role = key if isinstance(node, dict) else (name, "item")
            self._places.append((node, key, role))
            self._by_key.setdefault(role, []).append(node[key])
            if isinstance(node[key], dict | list):
                self._collect(node[key], role)

    def draw(self, random: Random) -> bytes:
        """Half the changes borrow a value that has the same role elsewhere, which gets past the schema."""
        undo = []
        for node, key, role in random.choices(self._places, k=random.choice([1, 1, 1, 2, 4])):
            undo.append((node, key, node[key]))
            borrowed = random.choice(self._by_key[role] if random.random() < 0.55 else _ODD_VALUES)
            node[key] = json.loads(json.dumps(borrowed))
        text = json.dumps(self._root).encode()
        for node, key, value in reversed(undo):
            node[key] = value
        if random.random() < 0.03:
            at = random.randrange(len(text))
            return text[:at] + random.randbytes(1) + text[at + random.choice([0, 1, 9, len(text)]) :]
        return text


def survives(source: bytes, entries_source: bytes, packets: list[tuple[int, bytes]]) -> bool:
    """Whether the program loads. If it does, it must be written and read back with the same behaviour."""
    try:
        program = p4.load_program(source)
    except InputError:
        return False
    try:
        entries = p4.load_entries(entries_source, program)
    except InputError:
        entries = p4.Entries()
    written = p4.dump_program(program)
    again = p4.load_program(written)
    assert p4.dump_program(again) == written
    assert p4.load_entries(p4.dump_entries(entries, program), again) == entries
    first, second = p4.Interpreter(program, entries), p4.Interpreter(again, entries)
    for port, frame in packets:
        assert first.process(port, frame) == second.process(port, frame)
    for node in program.nodes():
        p4.reads(node, program), p4.writes(node, program), p4.implicit_reads(node, program)
    return True


def fuzz(
    source: bytes, entries_source: bytes, packets: list[tuple[int, bytes]], seed: int, count: int
) -> int:
    """Returns how many of `count` damaged inputs loaded. One in five damages the entries instead."""
    random, programs, entries = Random(seed), Mutator(source), Mutator(entries_source)
    loaded = 0
    for _ in range(count):
        pair = (
            (source, entries.draw(random))
            if random.random() < 0.2
            else (programs.draw(random), entries_source)
        )
        port, frame = random.choice(packets)
        loaded += survives(*pair, [random.choice(packets), (port, frame[: random.randrange(len(frame))])])
    return loaded
