"""One P4 program in variants that differ in one declaration, whose packets show what its state means.

`compiled.json.xz` has what p4c made of each, so that tests need no p4c. After a change here, write it again:

    python -m tests.support.programs.retyped
"""

import json
import lzma
import struct
import subprocess
import tempfile
from dataclasses import dataclass, replace
from functools import cache
from pathlib import Path
from string import Template
from typing import NamedTuple

from tasuki.p4c import P4C, compile_p4

HERE = Path(__file__).parent
COMPILED = HERE / "compiled.json.xz"

CODES = {"PASS": 1, "BLOCK": 2, "LOG": 3, "AUDIT": 4, "DENY": 2}
"""How a packet names a member. DENY is only another name for BLOCK."""
ERRORS = {"Odd": 5, "Odder": 6}
SOURCE, WITH_P4INFO, BARE = FORMS = "source", "p4info", "bare"


@dataclass(frozen=True)
class Variant:
    """A `verdicts` enum with no `values` is plain. `counted` are the tables of the two direct counters."""

    verdicts: tuple[str, ...] = ("PASS", "BLOCK", "LOG")
    values: tuple[int, ...] = ()
    enum: str = "verdict_t"
    moods: tuple[str, ...] = ("PASS", "BLOCK")
    sides: tuple[str, ...] = ("LEFT", "RIGHT")
    errors: tuple[str, ...] = ("Odd", "Odder")
    delta: str = "int<8>"
    cell: str = "int<8>"
    unit: str = "bytes"
    direct_unit: str = "bytes"
    counted: tuple[str, str] = ("by_verdict", "by_delta")
    parameters: tuple[str, ...] = ("verdict", "delta")
    pair: tuple[str, str] = ("key", "kind")
    has_early_table: bool = False
    has_p4info: bool = False
    """Whether it keeps to what a P4Info can describe."""

    def number_of(self, verdict: str) -> int:
        return (self.values or range(len(self.verdicts)))[self.verdicts.index(verdict)]

    def source(self) -> str:
        members = [f"{name} = {self.number_of(name)}" if self.values else name for name in self.verdicts]
        early = """table early {
            key = { hdr.probe.kind: exact; } actions = { judge; } size = 8;
            implementation = action_profile(8); counters = direct_counter(CounterType.packets);
        }"""
        types = {"verdict": self.enum, "delta": "delta_t"}
        counters = {
            f"{table}_counter": name for table, name in zip(self.counted, ("one", "two"), strict=True)
        }
        name = '@name("Lab.{}") '.format if self.has_p4info else lambda _: ""

        def cases(template: str, names: tuple[str, ...]) -> str:
            return "\n".join(template.format(name=each, code=CODES[each], enum=self.enum) for each in names)

        return Template((HERE / "template.p4").read_text()).substitute(
            counters,
            enum=self.enum,
            verdicts=f"enum {'bit<32> ' * bool(self.values)}{self.enum} {{ {', '.join(members)} }}",
            first_verdict=f"{self.enum}.{min(self.verdicts, key=CODES.__getitem__)}",
            verdict_states=cases(
                "state is_{code} {{ meta.asked = {enum}.{name}; transition sets; }}", self.verdicts
            ),
            verdict_cases=cases("{code}: is_{code};", self.verdicts),
            verdict_codes=cases("{enum}.{name}: {{ hdr.probe.verdict = {code}; }}", self.verdicts),
            const_rows=cases("{enum}.{name}: NoAction();", self.verdicts),
            moods=", ".join(self.moods),
            mood_codes=cases("if (mood == mood_t.{name}) {{ hdr.probe.mood = {code}; }}", self.moods),
            sides=", ".join(self.sides),
            errors=", ".join(self.errors),
            delta=self.delta,
            cell=self.cell,
            widened_delta=_widened("meta.delta", self.delta),
            widened_cell=_widened("cell", self.cell),
            asked_delta=_narrowed("hdr.probe.delta", self.delta),
            given_cell=_narrowed("hdr.probe.delta", self.cell),
            unit=self.unit,
            direct_unit=self.direct_unit,
            parameters=", ".join(f"{types[each]} {each}" for each in self.parameters),
            pair_fields=" ".join(f"bit<8> {each};" for each in self.pair),
            pair_keys=", ".join(f"hdr.probe.{each}" for each in self.pair),
            early_table=early * self.has_early_table,
            apply_early="early.apply();" * self.has_early_table,
            profile_name=name("profile"),
            counter_name=name("hits"),
        )

    def keys(self, form: str = SOURCE) -> dict:
        """Return the keys of a deployment's document that run this program."""
        compiled = _compiled()[repr(self)]
        program = compiled[SOURCE if form == SOURCE else BARE]
        return {"program": program, "p4info": compiled[WITH_P4INFO] if form == WITH_P4INFO else None}


def _widened(value: str, kind: str) -> str:
    return f"(int<32>) {value}" if kind.startswith("int") else f"(int<32>) (bit<32>) {value}"


def _narrowed(value: str, kind: str) -> str:
    return f"({kind}) {value}" if kind.startswith("int") else f"({kind}) (bit<32>) {value}"


PLAIN = Variant()
VALUED = Variant(values=(10, 20, 30), has_p4info=True)
_EDITS_OF_BOTH = {
    "wider": {"delta": "int<16>"},
    "narrower": {"delta": "int<4>"},
    "unsigned": {"delta": "bit<8>"},
    "wider_and_unsigned": {"delta": "bit<16>"},
    "wider_cell": {"cell": "int<16>"},
    "unsigned_cell": {"cell": "bit<8>"},
    "moods_reordered": {"moods": ("BLOCK", "PASS")},
    "errors_reordered": {"errors": ("Odder", "Odd")},
    "pair_reordered": {"pair": ("kind", "key")},
    "pair_replaced": {"pair": ("kind", "spare")},
    "enum_renamed": {"enum": "ruling_t"},
    "member_renamed": {"verdicts": ("PASS", "DENY", "LOG")},
    "member_replaced": {"verdicts": ("PASS", "AUDIT", "LOG")},
    "reordered": {"verdicts": ("BLOCK", "LOG", "PASS")},
    "shifted": {"verdicts": ("BLOCK", "LOG", "AUDIT")},
}
EDITS = {
    PLAIN: _EDITS_OF_BOTH
    | {
        "swapped": {"verdicts": ("BLOCK", "PASS", "LOG")},
        "inserted": {"verdicts": ("AUDIT", "PASS", "BLOCK", "LOG")},
        "appended": {"verdicts": ("PASS", "BLOCK", "LOG", "AUDIT")},
        "last_removed": {"verdicts": ("PASS", "BLOCK")},
        "given_its_values": {"values": (0, 1, 2)},
        "given_other_values": {"values": (1, 2, 3)},
        "mood_appended": {"moods": ("PASS", "BLOCK", "LOG")},
        "sides_exchanged": {"sides": ("RIGHT", "LEFT")},
        "packets": {"unit": "packets"},
        "direct_packets": {"direct_unit": "packets"},
        "counters_exchanged": {"counted": ("by_delta", "by_verdict")},
        "parameters_exchanged": {"parameters": ("delta", "verdict")},
        "early_table": {"has_early_table": True},
    },
    VALUED: _EDITS_OF_BOTH | {"other_values": {"values": (20, 30, 40)}},
}


def edited(name: str, base: Variant = PLAIN) -> Variant:
    return replace(base, **EDITS[base][name])


VARIANTS = [each for base, edits in EDITS.items() for each in (base, *(edited(name, base) for name in edits))]


class Probe(NamedTuple):
    """A packet. It asks with its first five fields, and the program answers in `delta` and those after it."""

    key: int = 0
    kind: int = 0
    spare: int = 0
    sets_cells: int = 0
    delta: int = 0
    verdict: int = 0
    mood: int = 0
    cell: int = 0
    by_verdict: int = 0
    by_delta: int = 0
    by_error: int = 0
    sets: int = 0
    """1 if `kind` names a member of the set of verdicts, plus 4 if the set of pairs matches."""

    def frame(self) -> bytes:
        return _LAYOUT.pack(*self).ljust(60, b"\0")

    @classmethod
    def read(cls, frame: bytes) -> "Probe":
        return cls(*_LAYOUT.unpack_from(frame))


_LAYOUT = struct.Struct("!14xBBBBiBBiBBBB")


def compile_variant(variant: Variant) -> dict:
    with tempfile.TemporaryDirectory() as folder:
        source, bare, p4info = (Path(folder, name) for name in ("lab.p4", "lab.json", "lab.txtpb"))
        source.write_text(variant.source())
        options = ["--p4runtime-files", p4info.name] * variant.has_p4info
        subprocess.run([P4C, "--Wdisable", "./lab.p4", "-o", bare.name, *options], cwd=folder, check=True)
        programs = {SOURCE: compile_p4(source), BARE: json.loads(bare.read_bytes())}
        return without_paths(programs) | {WITH_P4INFO: p4info.read_text() if options else None}


def without_paths(part):
    if isinstance(part, dict):
        return {k: Path(v).name if k == "filename" else without_paths(v) for k, v in part.items()}
    return [without_paths(each) for each in part] if isinstance(part, list) else part


@cache
def _compiled() -> dict:
    return json.loads(lzma.decompress(COMPILED.read_bytes()))
