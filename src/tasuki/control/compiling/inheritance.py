"""What a version's registers inherit from the versions before it, and what its arrays lose.

A register keeps its id, and so its cells, for as long as it keeps its name. Its owner casts the cells and
sets the changed presets as the version begins (`emulator/engine/cells.py`), so a build only declares the new
shape and presets.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace

import msgspec

from tasuki.digests import digest
from tasuki.fabric import Reason, Refusal
from tasuki.forwarding import Register
from tasuki.forwarding.pages import cast_presets, presets_of
from tasuki.p4 import BUCKETS_PREFIX, Program, is_added, presets_in_bank
from tasuki.p4.access import signed_registers
from tasuki.rollout import Build, CompileJob
from tasuki.shards import ArrayShards, Sharding, sharded_presets, sharded_program
from tasuki.split import RegisterShape

MOST_UNUSED_REGISTERS, MOST_UNUSED_REGISTER_BYTES = 1024, 64 << 20
_COUNTS_STAY = " What they have counted is kept, and a cell that comes back goes on from there."


@dataclass(frozen=True, slots=True)
class Arrays:
    """A build's registers and their presets, by name. See `Build` for the rest."""

    used: Mapping[str, Register]
    unused: tuple[Register, ...]
    presets: Mapping[str, Mapping[int, int]]
    counter_sizes: Mapping[str, int]
    lost_cells: tuple[Reason, ...]


def inherit_arrays(
    job: CompileJob,
    blobs: Mapping[str, bytes],
    program: Program,
    sharding: Sharding,
    used: Sequence[RegisterShape],
    given_presets: Mapping[str, Mapping[int, int]],
    ended_rows: Sequence[Reason],
) -> Arrays | Refusal:
    """Name a version's registers. A register that is given no presets keeps its earlier presets.

    A version that is only split again keeps its presets too, since that must change no cell.
    `ended_rows` warn of direct counters and meters, and join the warnings of what the other arrays lose.
    """
    sources, signed = _sources(job), signed_registers(program)
    if reasons := tuple(_cut_otherwise(registers_as_cut(job), program, sharding)):
        return Refusal(reasons)
    earlier = {b.sharding.slice_of(each.name): (b, each) for b in reversed(sources) for each in b.registers}
    given_presets = sharded_presets(given_presets, sharding)
    banks, registers, presets = _Banks(blobs), {}, {}
    for shape in _declared(sharded_program(program, sharding), used):
        name, own = shape.name, sharding.slice_of(shape.name)
        new_id = f"{job.deployment}:{name}.{job.version}"
        register = Register(new_id, name, shape.width_bits, shape.size, shape.writes_per_packet)
        build, before = earlier.get(own, (None, None))
        register = replace(register, is_signed=signed.get(own.array, bool(before and before.is_signed)))
        cells = given_presets.get(name, {})
        if build and before and _can_become(before, register):
            register = replace(register, id=before.id)
            if name not in given_presets or build is job.own_build:
                cells = banks.presets_of(build, before, register)
        if cells:
            presets[name] = cells
            register = replace(register, presets=digest(msgspec.msgpack.encode(presets_of(cells)))[:12])
        registers[name] = register

    in_use = {shape.name: registers[shape.name] for shape in used}
    idle = sorted(registers.keys() - in_use.keys())
    unused = tuple(registers[name] for name in idle if name in presets or sharding.slice_of(name) in earlier)
    arrays = program.arrays.values()
    counter_sizes = {
        each.name: each.size for each in arrays if each.kind == "counter" and not is_added(each.name)
    }
    declared = _as_declared(registers.values(), sharding)
    losses = *_losses(job, declared, counter_sizes), *(() if job.clears_arrays else ended_rows)
    lost = job.own_build.lost_cells if job.own_build else losses
    return _refuse_if_too_large(unused) or Arrays(in_use, unused, presets, counter_sizes, lost)


def registers_as_cut(job: CompileJob) -> dict[str, ArrayShards]:
    """Say how each register that has cells to keep is cut at present, if only into one slice."""
    found = {}
    for build in reversed(_sources(job)):
        for name, register in _as_declared(build.registers, build.sharding).items():
            found[name] = build.sharding.arrays.get(name, ArrayShards(register.size, register.size))
    return found


def _as_declared(registers: Iterable[Register], sharding: Sharding) -> dict[str, Register]:
    """Give registers the names and the sizes that they have in the source."""
    found = {}
    for register in registers:
        name = sharding.slice_of(register.name).array
        found[name] = replace(register, name=name, size=sharding.arrays.get(name, register).size)
    return found


def _cut_otherwise(
    before: Mapping[str, ArrayShards], program: Program, sharding: Sharding
) -> Iterator[Reason]:
    """Yield a reason for each register of which a cell that remains would be in another slice."""
    for name in sorted(before.keys() & program.arrays.keys()):
        old, size = before[name], program.arrays[name].size
        new, remaining = sharding.arrays.get(name, ArrayShards(size, size)), min(old.size, size)
        if min(old.cells_each, remaining) != min(new.cells_each, remaining):
            yield Reason(
                "registers",
                f"Register {name} cannot keep its cells: a stage has {old.cells_each:,} of them, "
                f"and could then hold only {new.cells_each:,}.",
                old.cells_each,
                new.cells_each,
                subjects=(name,),
                remedy="Keep its width, or give it another name to start it empty.",
            )


def _sources(job: CompileJob) -> Sequence[Build]:
    """List the builds from which traffic may come to this one, the likeliest first."""
    if job.own_build:
        return (job.own_build,)
    if job.clears_arrays:
        return ()
    return job.earlier if job.is_paused else job.earlier[::-1]


def _declared(program: Program, used: Sequence[RegisterShape]) -> Iterable[RegisterShape]:
    arrays = (each for each in program.arrays.values() if each.kind == "register" and not is_added(each.name))
    shapes = {each.name: RegisterShape(each.name, each.bits, each.size) for each in arrays}
    return (shapes | {shape.name: shape for shape in used}).values()


def _can_become(before: Register, register: Register) -> bool:
    """A tenant's cells are numbers, which can be cast. Tasuki's own are records, laid out for their width."""
    return not is_added(register.name) or before.width_bits == register.width_bits


class _Banks:
    """Finds presets in earlier builds' banks, and reads each bank once. A damaged bank counts as missing."""

    def __init__(self, blobs: Mapping[str, bytes]) -> None:
        self._blobs = blobs
        self._read: dict[str, dict[str, dict[int, int]]] = {}

    def presets_of(self, build: Build, before: Register, register: Register) -> dict[int, int]:
        """Return the presets that a register had `before`, cast to its present shape."""
        bank = build.bank_with_presets_of(before)
        if not before.presets or bank not in self._blobs:
            return {}
        if bank not in self._read:
            self._read[bank] = presets_in_bank(self._blobs[bank])
        cast = cast_presets(presets_of(self._read[bank].get(before.name, {})), before.shape, register.shape)
        return {index: int.from_bytes(value, "little") for index, value in cast.items()}


def _losses(
    job: CompileJob, registers: Mapping[str, Register], counter_sizes: Mapping[str, int]
) -> Iterator[Reason]:
    """Compare with the most that each array has in any build that may serve before this one."""
    sizes: dict[tuple[str, str], int] = {}
    widths_bits: dict[str, int] = {}
    for build in _sources(job)[: 1 if job.is_paused else None]:
        declared = _as_declared(build.registers, build.sharding).values()
        for key, size in _sizes(declared, build.counter_sizes).items():
            sizes[key] = max(size, sizes.get(key, 0))
        for register in declared:
            widths_bits[register.name] = max(register.width_bits, widths_bits.get(register.name, 0))

    new_sizes = _sizes(registers.values(), counter_sizes)
    for (kind, name), size in sorted(sizes.items()):
        kept = _COUNTS_STAY if kind == "Counter" else ""
        if (new_size := new_sizes.get((kind, name))) is None:
            message = f"{kind} {name} is gone, with its {size:,} cells.{kept}"
            yield Reason("array_removed", message, subjects=(name,))
        elif new_size < size:
            message = f"{kind} {name} shrinks from {size:,} cells to {new_size:,}, and loses the rest.{kept}"
            yield Reason("cells_lost", message, size, new_size, subjects=(name,))
        if kind == "Register" and new_size and (bits := registers[name].width_bits) < widths_bits[name]:
            message = (
                f"{kind} {name} narrows from {widths_bits[name]} bits to {bits}, and loses the high ones."
            )
            yield Reason("bits_lost", message, widths_bits[name], bits, subjects=(name,))


def _sizes(registers: Iterable[Register], counter_sizes: Mapping[str, int]) -> dict[tuple[str, str], int]:
    """Return the size of each of a tenant's arrays that holds anything, by its kind and its name."""
    sizes = {("Counter", name): size for name, size in counter_sizes.items()}
    for register in registers:
        if register.name.startswith(BUCKETS_PREFIX):
            sizes["Meter", register.name.removeprefix(BUCKETS_PREFIX)] = register.size
        elif not is_added(register.name):
            sizes["Register", register.name] = register.size
    return sizes


def _refuse_if_too_large(unused: Sequence[Register]) -> Refusal | None:
    """Refuse too many unused registers. No switch's room bounds them, and the leader keeps their cells."""
    remedy = "Stop declaring those whose cells are no longer needed."
    if len(unused) > MOST_UNUSED_REGISTERS:
        message = f"{len(unused)} unused registers would keep cells, and {MOST_UNUSED_REGISTERS} may."
        return Refusal((Reason("registers", message, len(unused), MOST_UNUSED_REGISTERS, remedy=remedy),))
    size_bytes = sum(register.size * register.shape.stride for register in unused)
    if size_bytes <= MOST_UNUSED_REGISTER_BYTES:
        return None
    names = tuple(register.name for register in unused)
    message = f"Its {len(names)} registers that no table uses would keep {size_bytes >> 20} MiB of cells."
    reason = Reason(
        "registers", message, size_bytes, MOST_UNUSED_REGISTER_BYTES, subjects=names, remedy=remedy
    )
    return Refusal((reason,))
