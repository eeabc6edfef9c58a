"""A switch's segments and banks, and the checks that they fit.

This code creates new values and mutates none, so it can run beside the packet loop. A switch keeps each
program and bank as the document that it was sent, and leaves parsing to its machine's `Loader`. It holds
what that finds against its own limits.
"""

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from mmap import mmap
from typing import cast

from tasuki.emulator import engine
from tasuki.emulator.device import loading
from tasuki.emulator.loader import Loader
from tasuki.errors import InputError, NotFoundError
from tasuki.fabric import Needs, StageUse, SwitchModel, layout_faults, overuse, stage_use
from tasuki.forwarding import Binding, Pipeline
from tasuki.values.digests import digest
from tasuki.wire.p4runtime.externs import BankKey, DeviceConfig, NodeChange


@dataclass(frozen=True, slots=True)
class HeldSegment:
    program: bytes
    needs: Needs
    engine: engine.RunningSegment


@dataclass(frozen=True, slots=True)
class HeldBank:
    entries: bytes
    engine: engine.Bank


@dataclass(frozen=True, slots=True)
class FittingPipeline:
    """A pipeline that has passed the switch's checks. `programs` and `needs` are by segment.

    Segments that the switch has compiled for its last pipeline are `restarted` from the same code.
    """

    pipeline: Pipeline
    programs: Mapping[str, bytes]
    needs: Mapping[str, Needs]
    stages: tuple[StageUse, ...]
    restarted: Mapping[str, engine.RunningSegment]


@dataclass(frozen=True, slots=True)
class DeviceTables:
    pipeline: Pipeline = field(default_factory=Pipeline)
    stages: tuple[StageUse, ...] = ()
    segments: Mapping[str, HeldSegment] = field(default_factory=dict)
    banks: Mapping[BankKey, HeldBank] = field(default_factory=dict)

    def segment(self, segment: str) -> HeldSegment:
        if segment not in self.segments:
            raise NotFoundError(f"The switch holds no segment {segment}.")
        return self.segments[segment]

    def after(self, change: NodeChange, loader: Loader) -> "DeviceTables":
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
                segment, loading.fit_together, self.segments[segment].program, held[0], held[1]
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
        formats = segment.engine.image.formats
        image = loader.run(key.segment, loading.bank_image, segment.program, formats, content)
        return HeldBank(content, image.result.bank_in(cast(mmap, image.words), image.count))


def check_pipeline(
    config: DeviceConfig, model: SwitchModel, held: DeviceTables, loader: Loader
) -> FittingPipeline:
    """Raises `InputError` with every limit that the pipeline breaks."""
    known = {segment.program: held.segments[segment.id].program for segment in held.pipeline.segments}
    programs = {}
    for segment in config.pipeline.segments:
        if segment.id in programs:
            raise InputError(f"The pipeline has segment {segment.id} twice.")
        programs[segment.id] = known.get(segment.program) or _brought_program(segment.program, config)
    staying = {name: each for name, each in held.segments.items() if programs.get(name) == each.program}
    needs = {
        name: staying[name].needs if name in staying else loader.run(name, loading.segment_needs, program)
        for name, program in programs.items()
    }
    stages = _stages_used(config.pipeline, needs, model) if programs else ()
    restarted = {name: each.engine.restarted() for name, each in staying.items()}
    return FittingPipeline(config.pipeline, programs, needs, stages, restarted)


def _stages_used(pipeline: Pipeline, needs: Mapping[str, Needs], model: SwitchModel) -> tuple[StageUse, ...]:
    faults = [
        f"in segment {segment.id}, {fault}"
        for segment in pipeline.segments
        for fault in layout_faults(needs[segment.id], segment.layout)
    ]
    stages = () if faults else stage_use((each.layout, needs[each.id]) for each in pipeline.segments)
    faults += overuse(model, stages)
    if not model.stages:
        faults.append("this switch only forwards")
    if faults:
        raise InputError(f"Pipeline {pipeline.number} does not fit: {'; '.join(faults)}.")
    return stages


def compile_pipeline(fitting: FittingPipeline, loader: Loader) -> DeviceTables:
    segments = {}
    for name, program in fitting.programs.items():
        running = fitting.restarted.get(name) or engine.RunningSegment(
            loader.run(name, loading.segment_image, program)
        )
        segments[name] = HeldSegment(program, fitting.needs[name], running)
    return DeviceTables(fitting.pipeline, fitting.stages, segments)


def _brought_program(name: str, config: DeviceConfig) -> bytes:
    content = config.programs.get(name, b"")
    if digest(content) != name:
        raise InputError(f"The pipeline does not bring a program with the digest {name}.")
    return content
