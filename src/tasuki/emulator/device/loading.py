"""The work of a switch's `Loader`, which is all that needs a parsed program: documents in, images out.

The loader recomputes every cost, and trusts none that it is sent. Its caches last only as long as it does.
"""

import functools
import weakref
from array import array
from collections.abc import Mapping
from dataclasses import replace

from tasuki import p4
from tasuki.emulator import engine
from tasuki.emulator.device.worker import WithWords
from tasuki.entries import banks
from tasuki.errors import InputError
from tasuki.fabric import StageUse, SwitchModel, layout_faults, needs_of, overuse, stage_use
from tasuki.forwarding import Pipeline

# A loader that is never idle for long must not keep all that it ever saw.
_MOST_PROGRAMS = 32

held_images: weakref.WeakValueDictionary[bytes, engine.SegmentImage] = weakref.WeakValueDictionary()
"""The images that the switch runs, by program. A loader inherits them, and need not compile them again."""

_program = functools.lru_cache(_MOST_PROGRAMS)(p4.load_segment)


@functools.lru_cache(_MOST_PROGRAMS)
def _compiler(program: bytes) -> engine.Compiler:
    return engine.Compiler(_program(program), held_images.get(program))


def stages_used(
    pipeline: Pipeline, programs: Mapping[str, bytes], model: SwitchModel
) -> tuple[StageUse, ...]:
    """`programs` are by segment. Raises `InputError` with every limit that the pipeline breaks."""
    placed, faults = [], []
    for segment in pipeline.segments:
        needs = needs_of(_program(programs[segment.id]))
        placed.append((segment.layout, needs))
        faults += [f"in segment {segment.id}, {fault}" for fault in layout_faults(needs, segment.layout)]
    stages = () if faults else stage_use(placed)
    faults += overuse(model, stages)
    if programs and not model.stages:
        faults.append("this switch only forwards")
    if faults:
        raise InputError(f"Pipeline {pipeline.number} does not fit: {'; '.join(faults)}.")
    return stages


def segment_image(program: bytes) -> engine.SegmentImage:
    return _compiler(program).image


def bank_image(program: bytes, bank: bytes) -> WithWords[engine.BankImage]:
    image = _compiler(program).bank_image(banks.load_bank(bank, _program(program)))
    return WithWords(replace(image, words=array("Q")), len(image.words), image.words)


def fit_together(program: bytes, bank: bytes, other: bytes) -> bool:
    return banks.fit_together(_program(program), bank, other)
