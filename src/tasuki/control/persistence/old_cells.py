"""Steps of `opening.py` that give earlier releases' registers and saved cells what those did not record."""

import asyncio
from collections.abc import Iterable, Mapping
from dataclasses import replace

import msgspec
from msgspec import structs

from tasuki import p4
from tasuki.control.persistence import schema
from tasuki.control.persistence.conversion import Conversion
from tasuki.control.persistence.old_entries import SET_BY_A_CONTROLLER
from tasuki.forwarding import Register
from tasuki.forwarding.pages import DeclaredShape, Page, Presets, cast_presets, presets_of
from tasuki.forwarding.snapshots import Snapshot
from tasuki.p4.access import signed_registers
from tasuki.p4.presets import write_presets
from tasuki.p4.runtime import load_presets
from tasuki.p4runtime.p4info import register_signs
from tasuki.rollout import Build, Release
from tasuki.rollout.model.deployment_records import Version
from tasuki.values.digests import digest

_FIRST_COMPILER_THAT_CLEARS = 1
_FIRST_COMPILER_THAT_CASTS = 2
"""That of 0.5.0. Earlier ones recorded no signs, and began a register afresh when its shape changed."""

Cells = Mapping[int, int]


async def note_presets(conversion: Conversion) -> None:
    """Have each saved page say which presets its cells have had, lest a switch set those again."""
    saved_cells = conversion.state.saved_cells
    for register, build in _saved_registers(conversion):
        if register.presets:
            had = presets_of(await _presets(conversion, build, register))
            stored = saved_cells[register.id]
            saved_cells[register.id] = structs.replace(stored, pages=_having_had(stored.pages, had))


async def hand_on_cells_of_forgotten_release(conversion: Conversion) -> None:
    """Give an edit the cells of the registers that it changes, if a stop of 0.3.0 cut its rollout short.

    Such a stop forgot the release that served, and saved its cells under ids that no build has any more.
    """
    deployment, state = conversion.deployment, conversion.state
    target, live = state.release(deployment.target), conversion.version(deployment.live_version or 0)
    if deployment.serving or not (target and live) or schema.version_of(conversion.stored) > 3:
        return
    program, presets = await _program_and_presets(conversion, live)
    prefix, signs = f"saved_cells/{deployment.id}:", signed_registers(program)
    keys = {key[len(prefix) :].rpartition(".")[0]: key for key in conversion.stored if key.startswith(prefix)}
    for register in target.build.registers:
        name, array = register.name, program.arrays.get(register.name)
        if array and name in keys and not p4.is_added(name) and register.id not in state.saved_cells:
            shape = DeclaredShape(array.bits, array.size, signs.get(name, False))
            had = presets_of(
                presets.get(name, {}) if await _presets(conversion, target.build, register) else {}
            )
            cells = msgspec.msgpack.decode(conversion.stored[keys[name]])
            pages = (Page(*page, shape=shape) for page in schema.pages_of(cells, array.bits))
            state.saved_cells[register.id] = Snapshot(pages=_having_had(pages, had))


async def clear_for_waiting_config(conversion: Conversion) -> None:
    """Have a waiting `VERIFY_AND_COMMIT` or `VERIFY_AND_SAVE` clear the arrays. 0.3.0 did not."""
    if (edit := conversion.waiting_edit()) is None or edit[1].build.compiler >= _FIRST_COMPILER_THAT_CLEARS:
        return
    (serving, target), epoch = edit, 0
    for version in (each for each in conversion.versions() if each.number > serving.version):
        if version.message == SET_BY_A_CONTROLLER and not (await conversion.request_of(version)).keep_entries:
            epoch = conversion.state.next_serial()
        conversion.replace_version(replace(version, counter_epoch=epoch))
    if epoch:
        fresh = {
            each.name: replace(each, id=f"{conversion.deployment.id}:{each.name}.{target.version}")
            for each in target.build.registers
        }
        _replace_waiting_build(
            conversion, target, replace(_with_registers(target.build, fresh), counter_epoch=epoch)
        )


async def note_signs(conversion: Conversion) -> None:
    """Have each `int<W>` register and its saved pages say so. A cast extends cells by the sign they carry."""
    state = conversion.state
    for release in state.releases_of(conversion.deployment):
        if signed := await _unrecorded_signs(conversion, release):
            registers = (each for each in release.build.registers if each.name in signed)
            marked = {each.name: replace(each, is_signed=True) for each in registers}
            conversion.replace_build(release, _with_registers(release.build, marked))
    for register, _ in _saved_registers(conversion):
        if register.is_signed:
            stored = state.saved_cells[register.id]
            pages = tuple(
                structs.replace(page, shape=structs.replace(page.shape, is_signed=True))
                if page.shape.width_bits == register.width_bits
                else page
                for page in stored.pages
            )
            state.saved_cells[register.id] = structs.replace(stored, pages=pages)


async def inherit_in_waiting_edit(conversion: Conversion) -> None:
    """Give a waiting edit the cells and the presets that it would inherit if it were submitted today.

    The edit keeps its segments and its hosts. It may have been split again by 0.5.0, which kept its faults.
    """
    if (edit := conversion.waiting_edit()) is None or (
        version := conversion.version(edit[1].version)
    ) is None:
        return
    old, new = (release.build for release in edit)
    earlier = {each.name: each for each in old.registers if not p4.is_added(each.name)}
    if not earlier or old.compiler >= _FIRST_COMPILER_THAT_CASTS or old.counter_epoch != new.counter_epoch:
        return
    program, given = await _program_and_presets(conversion, version)
    own = {each.name: each for each in new.registers}
    heirs, inherited = {}, {}
    for name, before in earlier.items():
        array = program.arrays.get(name)
        if array is None or array.kind != "register" or name in new.sharding.arrays:
            continue
        as_unused = replace(before, width_bits=array.bits, size=array.size, presets="")
        heirs[name] = replace(own.get(name, as_unused), id=before.id)
        if await _presets(conversion, new, own.get(name, as_unused)):
            continue
        kept = cast_presets(
            presets_of(await _presets(conversion, old, before)), before.shape, as_unused.shape
        )
        numbers = {index: int.from_bytes(value, "little") for index, value in kept.items()}
        if cells := given.get(name, numbers):
            inherited[name] = cells
        heirs[name] = replace(heirs[name], presets=_digest_of(cells))
    build = await _with_presets(conversion, _with_registers(new, heirs), inherited)
    if build != new:
        _replace_waiting_build(conversion, edit[1], build)


def _replace_waiting_build(conversion: Conversion, release: Release, build: Build) -> None:
    """Also drop any pending routes, which name the old ids and banks. No node holds them after an upgrade."""
    conversion.replace_build(release, build)
    if pending := conversion.state.pending(conversion.deployment.id):
        del conversion.state.generations[pending.number]


async def _program_and_presets(
    conversion: Conversion, version: Version
) -> tuple[p4.Program, Mapping[str, Cells]]:
    request = await conversion.request_of(version)
    program = await asyncio.to_thread(request.load_program)
    return program, (await asyncio.to_thread(load_presets, request.entries, program)).presets


def _having_had(pages: Iterable[Page], presets: Presets) -> tuple[Page, ...]:
    return tuple(page.unpacked()._replace(presets=presets).packed() for page in pages)


def _saved_registers(conversion: Conversion) -> list[tuple[Register, Build]]:
    """List the registers with saved cells, each as in the first release that has it: the one that served."""
    found = {}
    for release in reversed(conversion.state.releases_of(conversion.deployment)):
        found.update({each.id: (each, release.build) for each in release.build.registers})
    return [each for register_id, each in found.items() if register_id in conversion.state.saved_cells]


async def _unrecorded_signs(conversion: Conversion, release: Release) -> set[str]:
    """Name the registers that a release should call signed, and does not.

    Its own version tells, or else its segments. An unused register has the sign that it had last.
    """
    build, signs = release.build, dict[str, bool]()
    unsigned = {each.name for each in build.registers if not (each.is_signed or p4.is_added(each.name))}
    if unsigned and not conversion.version(release.version):
        for name in build.programs:
            text = await conversion.blobs.get_blob(name)
            signs |= signed_registers(await asyncio.to_thread(p4.load_segment, text))
    wanted = unsigned
    for version in reversed(conversion.versions()):
        if version.number <= release.version and set(map(build.sharding.whole_name, wanted)) - signs.keys():
            request = await conversion.request_of(version)
            program = await asyncio.to_thread(request.load_program)
            signs = await asyncio.to_thread(register_signs, program, request.program, request.p4info) | signs
            wanted = unsigned.intersection(each.name for each in build.unused_registers)
    return {name for name in unsigned if signs.get(build.sharding.whole_name(name))}


async def _presets(conversion: Conversion, build: Build, register: Register) -> Cells:
    if not register.presets or not (bank := build.bank_with_presets_of(register)):
        return {}
    content = await conversion.blobs.get_blob(bank)
    return (await asyncio.to_thread(p4.presets_in_bank, content)).get(register.name, {})


def _digest_of(presets: Cells) -> str:
    return digest(msgspec.msgpack.encode(presets_of(presets)))[:12] if presets else ""


def _with_registers(build: Build, registers: Mapping[str, Register]) -> Build:
    """Put these registers in place of their namesakes. One that has no namesake is added as unused."""
    segments = tuple(
        replace(segment, registers=tuple(registers.get(each.name, each) for each in segment.registers))
        for segment in build.chain.segments
    )
    used = {each.name for segment in segments for each in segment.registers}
    by_name = {**{each.name: each for each in build.unused_registers}, **registers}
    unused = tuple(by_name[name] for name in sorted(by_name.keys() - used))
    return replace(build, chain=replace(build.chain, segments=segments), unused_registers=unused)


async def _with_presets(conversion: Conversion, build: Build, presets: Mapping[str, Cells]) -> Build:
    """Add presets, by their registers' names, to the banks that hold those registers."""

    async def extended(bank: str, registers: tuple[Register, ...]) -> str:
        if not (added := {each.name: presets[each.name] for each in registers if each.name in presets}):
            return bank
        content = await conversion.blobs.get_blob(bank) if bank else b"{}"
        return (await conversion.blobs.put_blobs([await asyncio.to_thread(_bank_with, content, added)]))[0]

    held = zip(build.banks, build.chain.segments, strict=True)
    return replace(
        build,
        banks=tuple([await extended(bank, segment.registers) for bank, segment in held]),
        unused_presets=await extended(build.unused_presets, build.unused_registers),
    )


def _bank_with(bank: bytes, presets: Mapping[str, Cells]) -> bytes:
    entries = write_presets({**p4.presets_in_bank(bank), **presets})
    keys = msgspec.json.decode(bank, type=dict[str, msgspec.Raw])
    return msgspec.json.encode({**keys, "register_entries": entries})
