"""A switch's segments and banks, and the checks that they fit. It takes nobody's word for a cost.

Everything here makes new values and changes none, so it can run beside the packet loop.
"""

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field, replace

from tasuki import p4
from tasuki.digests import digest
from tasuki.emulator import engine
from tasuki.errors import InputError, NotFoundError
from tasuki.fabric import StageUse, SwitchModel, layout_faults, needs_of, overuse, stage_use
from tasuki.forwarding import Binding, Pipeline
from tasuki.wire.p4runtime.externs import BankKey, Change, DeviceConfig


@dataclass(frozen=True, slots=True)
class HeldSegment:
    program: p4.Program
    engine: engine.Segment


@dataclass(frozen=True, slots=True)
class HeldBank:
    entries: p4.Entries
    engine: engine.Bank


@dataclass(frozen=True, slots=True)
class FittingPipeline:
    """One that has passed the switch's checks. `programs` are by segment."""

    pipeline: Pipeline
    programs: Mapping[str, p4.Program]
    stages: tuple[StageUse, ...]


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

    def after(self, change: Change) -> "Tables":
        """With the change's banks taken out and put in. Raises `InputError` if they do not fit."""
        banks = {key: bank for key, bank in self.banks.items() if key not in change.remove_banks}
        for key, content in change.add_banks.items():
            if key not in banks:
                banks[key] = self._load_bank(key, content)
        by_segment = defaultdict(list)
        for key, bank in banks.items():
            by_segment[key.segment].append(bank.entries)
        for segment in {key.segment for key in change.add_banks}:
            held = by_segment[segment]
            if len(held) > 2:
                raise InputError(f"Segment {segment} would have {len(held)} banks, and may have two.")
            if len(held) == 2 and not p4.fit_together(self.segments[segment].program, *held):
                raise InputError(f"The two banks of segment {segment} do not fit its tables together.")
        return replace(self, banks=banks)

    def check_binding(self, binding: Binding) -> None:
        if BankKey(binding.segment, binding.bank) not in self.banks:
            raise InputError(f"A route needs bank {binding.bank} of segment {binding.segment}, not held.")
        arrays = self.segments[binding.segment].program.arrays
        for register in binding.registers:
            shape = p4.Array(register.name, "register", register.size, register.width_bits)
            if arrays.get(register.name) != shape:
                raise InputError(f"Segment {binding.segment} has no register {register.name} of that shape.")

    def _load_bank(self, key: BankKey, content: bytes) -> HeldBank:
        if key.segment not in self.segments:
            raise InputError(f"A bank is for segment {key.segment}, which the switch does not hold.")
        if digest(content) != key.digest:
            raise InputError(f"A bank of segment {key.segment} does not have the digest {key.digest}.")
        segment = self.segments[key.segment]
        entries = p4.load_entries(content, segment.program)
        return HeldBank(entries, segment.engine.load_bank(entries))


def check_pipeline(config: DeviceConfig, model: SwitchModel, held: Tables) -> FittingPipeline:
    """Raises `InputError` with every limit that the pipeline breaks."""
    known = {segment.program: held.segments[segment.id].program for segment in held.pipeline.segments}
    programs, placed, faults = {}, [], []
    for segment in config.pipeline.segments:
        if segment.id in programs:
            raise InputError(f"The pipeline has segment {segment.id} twice.")
        programs[segment.id] = known.get(segment.program) or _load_program(segment.program, config)
        needs = needs_of(programs[segment.id])
        placed.append((segment.layout, needs))
        faults += [f"in segment {segment.id}, {fault}" for fault in layout_faults(needs, segment.layout)]
    stages = () if faults else stage_use(placed)
    faults += overuse(model, stages)
    if programs and not model.stages:
        faults.append("this switch only forwards")
    if faults:
        raise InputError(f"Pipeline {config.pipeline.number} does not fit: {'; '.join(faults)}.")
    return FittingPipeline(config.pipeline, programs, stages)


def compile_pipeline(fitting: FittingPipeline) -> Tables:
    segments = {name: HeldSegment(each, engine.Segment(each)) for name, each in fitting.programs.items()}
    return Tables(fitting.pipeline, fitting.stages, segments)


def _load_program(name: str, config: DeviceConfig) -> p4.Program:
    content = config.programs.get(name, b"")
    if digest(content) != name:
        raise InputError(f"The pipeline does not bring a program with the digest {name}.")
    return p4.load_program(content)
