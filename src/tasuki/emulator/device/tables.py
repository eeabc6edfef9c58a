"""A switch's segments and banks, and the checks that they fit.

This code creates new values and mutates none, so it can run beside the packet loop. A switch keeps each
program and bank as the document that it was sent, and leaves parsing to its `Loader`.
"""

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from mmap import mmap
from typing import cast

from tasuki.digests import digest
from tasuki.emulator import engine
from tasuki.emulator.device import loading
from tasuki.emulator.device.worker import Loader
from tasuki.errors import InputError, NotFoundError
from tasuki.fabric import StageUse, SwitchModel
from tasuki.forwarding import Binding, Pipeline
from tasuki.wire.p4runtime.externs import BankKey, Change, DeviceConfig


@dataclass(frozen=True, slots=True)
class HeldSegment:
    program: bytes
    engine: engine.RunningSegment


@dataclass(frozen=True, slots=True)
class HeldBank:
    entries: bytes
    engine: engine.Bank


@dataclass(frozen=True, slots=True)
class FittingPipeline:
    """A pipeline that has passed the switch's checks. `programs` are by segment.

    Segments that the switch has compiled for its last pipeline are `restarted` from the same code.
    """

    pipeline: Pipeline
    programs: Mapping[str, bytes]
    stages: tuple[StageUse, ...]
    restarted: Mapping[str, engine.RunningSegment]


@dataclass(frozen=True, slots=True)
class Tables:
    pipeline: Pipeline = field(default_factory=Pipeline)
    stages: tuple[StageUse, ...] = ()
    segments: Mapping[str, HeldSegment] = field(default_factory=dict)
    banks: Mapping[BankKey, HeldBank] = field(default_factory=dict)

    def segment(self, segment: str) -> HeldSegment:
        if segment not in self.segments:
            raise NotFoundError(f"The switch holds no segment {segment}.")
        return self.segments[segment]

    def after(self, change: Change, loader: Loader) -> "Tables":
        """With the change's banks taken out and put in. Raises `InputError` if they do not fit."""
        banks = {key: bank for key, bank in self.banks.items() if key not in change.remove_banks}
        for key, content in change.add_banks.items():
            if key not in banks:
                banks[key] = self._load_bank(key, content, loader)
        by_segment = defaultdict(list)
        for key, bank in banks.items():
            by_segment[key.segment].append(bank.entries)
        for segment in {key.segment for key in change.add_banks}:
            held = by_segment[segment]
            if len(held) > 2:
                raise InputError(f"Segment {segment} would have {len(held)} banks, and may have two.")
            if len(held) == 2 and not loader.run(
                loading.fit_together, self.segments[segment].program, held[0], held[1]
            ):
                raise InputError(f"The two banks of segment {segment} do not fit its tables together.")
        return replace(self, banks=banks)

    def check_binding(self, binding: Binding) -> None:
        if BankKey(binding.segment, binding.bank) not in self.banks:
            raise InputError(f"A route needs bank {binding.bank} of segment {binding.segment}, not held.")
        arrays = self.segments[binding.segment].engine.image.arrays
        for register in binding.registers:
            own = arrays.get(register.name)
            if not own or (own.kind, own.size, own.bits) != ("register", register.size, register.width_bits):
                raise InputError(f"Segment {binding.segment} has no register {register.name} of that shape.")

    def _load_bank(self, key: BankKey, content: bytes, loader: Loader) -> HeldBank:
        if key.segment not in self.segments:
            raise InputError(f"A bank is for segment {key.segment}, which the switch does not hold.")
        if digest(content) != key.digest:
            raise InputError(f"A bank of segment {key.segment} does not have the digest {key.digest}.")
        segment = self.segments[key.segment]
        image = loader.run(loading.bank_image, segment.program, content)
        return HeldBank(content, image.result.bank_in(cast(mmap, image.words), image.count))


def check_pipeline(config: DeviceConfig, model: SwitchModel, held: Tables, loader: Loader) -> FittingPipeline:
    """Raises `InputError` with every limit that the pipeline breaks."""
    known = {segment.program: held.segments[segment.id].program for segment in held.pipeline.segments}
    programs = {}
    for segment in config.pipeline.segments:
        if segment.id in programs:
            raise InputError(f"The pipeline has segment {segment.id} twice.")
        programs[segment.id] = known.get(segment.program) or _brought_program(segment.program, config)
    stages = loader.run(loading.stages_used, config.pipeline, programs, model) if programs else ()
    staying = (name for name, each in held.segments.items() if programs.get(name) == each.program)
    restarted = {name: held.segments[name].engine.restarted() for name in staying}
    return FittingPipeline(config.pipeline, programs, stages, restarted)


def compile_pipeline(fitting: FittingPipeline, loader: Loader) -> Tables:
    segments = {}
    for name, program in fitting.programs.items():
        running = fitting.restarted.get(name) or engine.RunningSegment(
            loader.run(loading.segment_image, program)
        )
        segments[name], loading.held_images[program] = HeldSegment(program, running), running.image
    return Tables(fitting.pipeline, fitting.stages, segments)


def _brought_program(name: str, config: DeviceConfig) -> bytes:
    content = config.programs.get(name, b"")
    if digest(content) != name:
        raise InputError(f"The pipeline does not bring a program with the digest {name}.")
    return content
