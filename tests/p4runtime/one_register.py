"""Holds a register on a real cluster against a plain model of one switch, through random versions.

Versions change its width, size, sign, presets and slices, or only declare it. They are paused, saved, undone
and overtaken before they serve. For a long run:

    python -m tests.p4runtime.one_register --seed 7 --steps 1000
"""

import argparse
import itertools
import json
import socket
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path
from random import Random

from finsy.proto import p4i, p4r
from google.protobuf import text_format

from tasuki import api, p4
from tasuki.workload import RMT, clos
from tests.live.test_reshaped_registers import program
from tests.p4runtime.conftest import Switch
from tests.p4runtime.test_keeping import submit
from tests.p4runtime.test_one_switch import status_of
from tests.support.cluster import Rig, running_rig
from tests.support.p4runtime import MODIFY, Controller, Set
from tests.support.programs import samples
from tests.support.waiting import PATIENCE_S

FABRIC = clos(
    pods=1, racks=3, planes=2, spines=2, model=replace(RMT, sram_blocks_per_stage=1, reprogram_ms=200)
)
"""A stage holds 2,048 cells of 64 bits."""
WIDTHS, SIZES = (8, 16, 64), (3, 8, 2600, 5000)
WATCHED = 0, 1, 2, 7, 2500, 4999
REGISTER_ID = 0x16000001


@dataclass(frozen=True)
class Form:
    """What a version declares of the register."""

    width_bits: int = 16
    size: int = 8
    is_signed: bool = False
    is_used: bool = True

    def holding(self, number: int) -> int:
        """Return what a cell reads as, once this number is cast to it."""
        lowest = -(1 << self.width_bits - 1) if self.is_signed else 0
        return (number - lowest) % (1 << self.width_bits) + lowest

    def program(self, mark: int) -> dict:
        """Each `mark` needs its switches reprogrammed."""
        source = program(self.width_bits, self.size, signed=self.is_signed, is_used=self.is_used)
        arrays = {**source.arrays, "seen": p4.Array("seen", "counter", 8 + mark)}
        return json.loads(p4.dump_program(replace(source, arrays=arrays)))

    def p4info(self) -> p4i.P4Info:
        spec = {"bitstring": {"int" if self.is_signed else "bit": {"bitwidth": self.width_bits}}}
        preamble = {"id": REGISTER_ID, "name": "counts"}
        return p4i.P4Info(registers=[{"preamble": preamble, "type_spec": spec, "size": self.size}])

    def keys(self, presets: dict[int, int] | None = None, mark: int = 0) -> dict:
        given = [{"register": "counts", "index": i, "value": value} for i, value in (presets or {}).items()]
        p4info = text_format.MessageToString(self.p4info())
        entries = {"register_entries": given}
        return {"program": self.program(mark), "p4info": p4info, "entries": entries, "cpu_port": None}


def cell(index: int, value: int | None = None) -> p4r.RegisterEntry:
    data = None if value is None else {"bitstring": value.to_bytes(9, signed=True)}
    return p4r.RegisterEntry(register_id=REGISTER_ID, index={"index": index}, data=data)


def read(controller: Controller, form: Form, *indexes: int) -> list[int]:
    found = controller.read(*map(cell, indexes))
    return [int.from_bytes(each.data.bitstring, signed=form.is_signed) for each in found]


@dataclass(frozen=True)
class Version:
    form: Form
    presets: dict[int, int]
    clears: bool = False


@dataclass
class Model:
    """A switch that is given only the versions that serve. `set_to` has each preset's value, as cast."""

    serving: Version
    versions: list[Version]
    cells: dict[int, int] = field(default_factory=dict)
    set_to: dict[int, int] = field(default_factory=dict)

    def would_lose(self, form: Form) -> bool:
        """Say whether some cell, or some value that a cell can have, has no place in a form."""
        had = self.serving.form
        holds_every_value = form.is_signed == had.is_signed or (
            form.is_signed and form.width_bits > had.width_bits
        )
        return form.width_bits < had.width_bits or form.size < had.size or not holds_every_value

    def acknowledge(self, form: Form, presets: dict[int, int] | None, *, clears: bool = False) -> None:
        if presets is None:
            lowest, modulus = -(1 << form.width_bits - 1), 1 << form.width_bits
            kept = {} if clears else self.serving.presets
            presets = {i: v if lowest <= v < 0 else v % modulus for i, v in kept.items() if i < form.size}
        self.versions.append(Version(form, presets, clears))

    def flip(self) -> None:
        old, new = self.serving, self.versions[-1]
        if new is old:
            return
        cast = new.form.holding
        self.cells, self.set_to = (
            {i: cast(value) for i, value in held.items() if i < new.form.size and not new.clears}
            for held in (self.cells, self.set_to)
        )
        for index in self.set_to.keys() | new.presets.keys():
            given = new.presets.get(index, 0)
            if given != old.presets.get(index, 0) and cast(given) != self.set_to.get(index, 0):
                self.cells[index] = self.set_to[index] = cast(given)
        self.serving = new


class Comparison:
    def __init__(self, switch: Switch, random: Random) -> None:
        self.switch, self.client, self.random = switch, switch.rig.client, random
        self.history: list[str] = []
        self._marks, self._is_paused = itertools.count(1), False
        first = Version(Form(WIDTHS[-1], SIZES[-1], is_signed=random.random() < 0.5), {})
        switch.deploy(**first.form.keys())
        self.model, self._controller = Model(first, [first]), switch.primary()

    def run(self, steps: int) -> None:
        weights = {
            self.edit: 8,
            self.undo: 3,
            self.overtake: 4,
            self.pause_or_resume: 3,
            self.set_pipeline: 3,
        }
        try:
            for _ in range(steps):
                self.write()
                self.random.choices(list(weights), list(weights.values()))[0]()
                self._settle()
        except Exception as error:
            error.add_note("\n".join(self.history[-40:]))
            raise

    def compare(self) -> None:
        """A controller reads the cells that serve, by the latest version's P4Info."""
        cells, serving, latest = self.model.cells, self.model.serving.form, self.model.versions[-1]
        if serving.is_used:
            cells[1] = serving.holding(cells.get(1, 0) + 1)
            self.switch.send(samples.frame(a=1))
            assert samples.out_of(p4.PacketOutcome(2, self.switch.delivered())) % 256 == cells[1] % 256
        if latest is self.model.serving or not (latest.clears or self.model.would_lose(latest.form)):
            indexes = [index for index in WATCHED if index < serving.size]
            expected = [latest.form.holding(cells.get(index, 0)) for index in indexes]
            found = read(self._controller, latest.form, *indexes)
            assert found == expected, (found, expected)

    def write(self) -> None:
        form = self.model.serving.form
        if form.is_used and self.model.serving is self.model.versions[-1]:
            indexes = [i for i in WATCHED if i < form.size and self.random.random() < 0.5]
            values = {index: form.holding(self.random.getrandbits(64)) for index in indexes}
            self.history.append(f"write {values}")
            for index, value in values.items():
                assert self._controller.write((MODIFY, cell(index, value))) == ["OK"]
            self.model.cells |= values

    def edit(self) -> None:
        form = self._draw_form()
        presets = self._draw_presets(form)
        if self._submit(form, presets, accepts_loss=self.random.random() < 0.6):
            self.model.acknowledge(form, presets)

    def widen_twice_and_undo(self, presets: dict[int, int], *, is_signed: bool) -> None:
        """Give the same presets at each width, which random steps seldom do."""
        for width_bits in WIDTHS:
            form = Form(width_bits, is_signed=is_signed)
            assert self._submit(form, presets, accepts_loss=True)
            self.model.acknowledge(form, presets)
            self._settle()
            for index in presets:
                assert self._controller.write((MODIFY, cell(index, 42))) == ["OK"]
                self.model.cells[index] = 42
        for number in (len(self.model.versions) - 1, len(self.model.versions) - 2):
            self.client.restore(self.switch.name, number)
            self.model.acknowledge(self.model.versions[number - 1].form, presets)
            self._settle()

    def _settle(self) -> None:
        if not self._is_paused:
            self.client.wait_until_live(self.switch.name, len(self.model.versions))
            self.model.flip()
        self.compare()

    def _submit(self, form: Form, presets: dict[int, int] | None, *, accepts_loss: bool) -> bool:
        self.history.append(f"edit {form} {presets} {accepts_loss=}")
        must_refuse = self.model.would_lose(form) and not accepts_loss
        keys = form.keys(presets, next(self._marks)) | ({"accept_loss": True} if accepts_loss else {})
        try:
            submit(self.switch, **keys)
        except api.RefusedError as refusal:
            self._check_refusal(refusal, "data_loss" if must_refuse else "registers", form)
            return False
        assert not must_refuse
        return True

    def _check_refusal(self, refusal: api.RefusedError, code: str, form: Form) -> None:
        """Beside a loss, the one reason is a widening that would move a cell to another slice."""
        assert {(each.code, each.subjects) for each in refusal.reasons} == {(code, ("counts",))}, refusal
        if code == "registers":
            serving = self.model.serving.form
            assert form.width_bits > serving.width_bits and min(form.size, serving.size) > 2048, refusal

    def undo(self) -> None:
        versions = self.model.versions
        numbers = [n for n, each in enumerate(versions, 1) if not each.clears and n > len(versions) - 5]
        if numbers:
            number = self.random.choice(numbers)
            restored = versions[number - 1]
            self.history.append(f"undo to {number} of {len(versions)}: {restored}")
            try:
                self.client.restore(self.switch.name, number)
            except api.RefusedError as refusal:
                self._check_refusal(refusal, "registers", restored.form)
            else:
                self.model.acknowledge(restored.form, restored.presets)

    def overtake(self) -> None:
        """Go back to the serving form right after an edit. The events tell whether that was in time."""
        model, name, before = self.model, self.switch.name, self.model.serving
        if self._is_paused or before.clears:
            return
        number, form = len(model.versions), self._draw_form()
        if form.width_bits != before.form.width_bits:  # One slice can take any width.
            form = replace(form, size=self.random.choice(SIZES[:2]))
        presets, is_an_undo = self._draw_presets(form), self.random.random() < 0.5
        assert self._submit(form, presets, accepts_loss=True)
        if is_an_undo:
            self.client.restore(name, number)
        else:
            assert self._submit(before.form, None, accepts_loss=True)
        model.acknowledge(form, presets)
        has_served = any(
            (each.kind, each.version) == ("flipped", number + 1) for each in self.client.events()
        )
        self.history.append(f"overtaken: {is_an_undo=} {has_served=}")
        if has_served:
            model.flip()
        model.acknowledge(before.form, before.presets if is_an_undo else None)

    def pause_or_resume(self) -> None:
        self._is_paused = not self._is_paused
        self.history.append(f"paused={self._is_paused}")
        (self.client.pause if self._is_paused else self.client.resume)(self.switch.name)

    def set_pipeline(self) -> None:
        actions = [Set.VERIFY_AND_SAVE, Set.RECONCILE_AND_COMMIT] * 3 + [Set.VERIFY_AND_COMMIT]
        action, form = self.random.choice(actions), replace(self._draw_form(), is_used=True)
        clears, serving = action != Set.RECONCILE_AND_COMMIT, self.model.serving.form
        if form.size > SIZES[1] and not clears:
            form = replace(form, width_bits=min(form.width_bits, serving.width_bits))
        self.history.append(f"{Set.Action.Name(action)} {form}")
        source = json.dumps(form.program(next(self._marks))).encode()
        config = {"p4info": form.p4info(), "p4_device_config": source}
        if self.model.would_lose(form) and not clears:
            assert status_of(self._controller.set_pipeline, action, **config) == ["INVALID_ARGUMENT"]
            return
        self._controller.set_pipeline(action, **config)
        self.model.acknowledge(form, None, clears=clears)
        self._is_paused = action == Set.VERIFY_AND_SAVE

    def _draw_form(self) -> Form:
        choices = {"width_bits": WIDTHS, "size": SIZES, "is_signed": (False, True), "is_used": (False, True)}
        changed = self.random.sample(list(choices), self.random.randrange(4))
        return replace(self.model.versions[-1].form, **{n: self.random.choice(choices[n]) for n in changed})

    def _draw_presets(self, form: Form) -> dict[int, int] | None:
        indexes = [index for index in WATCHED if index < form.size and self.random.random() < 0.5]
        drawn = {index: self.random.choice([-1, -1, 0, 7, 200]) for index in indexes}
        return drawn if drawn and self.random.random() < 0.6 else None


@contextmanager
def comparison(rig: Rig, seed: int) -> Iterator[Comparison]:
    with ExitStack() as stack:
        host = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        host.bind(("127.0.0.1", 0))
        host.settimeout(PATIENCE_S)
        yield Comparison(Switch(rig, "switch", rig.vni(), host, stack), Random(seed))


def compare(folder: Path, seed: int, steps: int) -> None:
    with running_rig(folder, fabric=FABRIC) as rig, comparison(rig, seed) as both:
        both.run(steps)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--steps", type=int, default=200)
    options = parser.parse_args()
    Controller.stream_lasts_s = None  # A long run would otherwise lose its primary.
    with tempfile.TemporaryDirectory() as folder:
        compare(Path(folder), options.seed, options.steps)
    print(f"The cluster and the model agree after each of {options.steps} steps.")


if __name__ == "__main__":
    main()
