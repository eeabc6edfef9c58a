"""What a version's arrays keep of its inheritance (`rollout/model/inheritance.py`), and what they lose.

A register keeps its id, and so its cells, for as long as it keeps its name. Its owner casts the cells and
sets the changed presets as the version begins (`emulator/engine/cells.py`), so a build only declares the new
shape and presets.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace

import msgspec

from tasuki.control.compiling.presets import PresetsByName, inherit_presets
from tasuki.fabric import Reason, Refusal
from tasuki.fabric.refusal import DATA_LOSS
from tasuki.forwarding import Register
from tasuki.forwarding.pages import presets_of
from tasuki.p4 import BUCKETS_PREFIX, Program, is_added
from tasuki.rollout import CompileJob
from tasuki.rollout.model.inheritance import Inheritance
from tasuki.shards import ArrayShards, Sharding, sharded_presets, sharded_program
from tasuki.split import RegisterShape
from tasuki.values.digests import digest

MOST_UNUSED_REGISTERS, MOST_UNUSED_REGISTER_BYTES = 1024, 64 << 20
_COUNTS_STAY = " What they have counted is kept, and a cell that comes back goes on from there."
_HOW_TO_ACCEPT = "Keep it as it is, or give it up with `accept_loss: true` or `tasuki apply --accept-loss`."

_Sizes = Mapping[tuple[str, str], int]
"""The sizes of arrays, by their kind and their name."""


@dataclass(frozen=True, slots=True)
class Arrays:
    """A build's registers and their presets, by name. See `Build` for the rest."""

    used: Mapping[str, Register]
    unused: tuple[Register, ...]
    presets: PresetsByName
    given_presets: PresetsByName
    counter_sizes: Mapping[str, int]
    lost_cells: tuple[Reason, ...]


def inherit_arrays(
    job: CompileJob,
    blobs: Mapping[str, bytes],
    program: Program,
    sharding: Sharding,
    used: Sequence[RegisterShape],
    own_presets: PresetsByName,
    signs: Mapping[str, bool],
    ended_rows: Sequence[Reason],
) -> Arrays | Refusal:
    """Name a version's registers. `own_presets` are as its document gives them.

    A version that is only split again keeps the presets that it has, since that must change no cell. A
    register that `signs` say nothing of keeps its sign. `ended_rows` warn of direct counters and meters, and
    join the warnings of what the other arrays lose.
    """
    inheritance = job.inheritance
    if reasons := tuple(_cut_otherwise(registers_as_cut(inheritance), program, sharding)):
        return Refusal(reasons)
    earlier = {inheritance.sharding.slice_of(each.name): each for each in inheritance.registers}
    inherited = inherit_presets(inheritance, blobs, program, {} if job.own_build else own_presets)
    by_slice, registers, presets = sharded_presets(inherited.for_switches, sharding), {}, {}
    for shape in _declared(sharded_program(program, sharding), used):
        name, own = shape.name, sharding.slice_of(shape.name)
        new_id, before = f"{job.deployment}:{name}.{job.version}", earlier.get(own)
        register = Register(new_id, name, shape.width_bits, shape.size, shape.writes_per_packet)
        register = replace(register, is_signed=signs.get(own.array, bool(before and before.is_signed)))
        if before and _can_become(before, register):
            register = replace(register, id=before.id)
        if cells := by_slice.get(name):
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
    sizes_before = _sizes(
        _as_declared(inheritance.registers, inheritance.sharding), inheritance.counter_sizes
    )
    sizes = _sizes(_as_declared(registers.values(), sharding), counter_sizes)
    losses = *_lost_cells(sizes_before, sizes), *_register_losses(inheritance, program), *ended_rows
    lost = job.own_build.lost_cells if job.own_build else losses
    found = Arrays(in_use, unused, presets, inherited.as_given, counter_sizes, lost)
    return _refuse_if_too_large(unused) or found


def refuse_data_loss(job: CompileJob, program: Program) -> Refusal | None:
    """Refuse a version that would destroy cells or written rows, unless its request accepts that.

    The verdict still holds at the acknowledging commit. That commit requires the same inheritance, and a
    write that races the edit either waits for the new version or must fit it (`leading/submitting.py`).
    """
    losses = () if job.accepts_loss else (*_register_losses(job.inheritance, program), *job.orphaned_rows)
    reasons = (Reason(DATA_LOSS, e.message, subjects=e.subjects, remedy=_HOW_TO_ACCEPT) for e in losses)
    return Refusal(tuple(reasons)) if losses else None


def registers_as_cut(inheritance: Inheritance) -> dict[str, ArrayShards]:
    """Say how each register that has cells to keep is cut at present, if only into one slice."""
    return {
        name: inheritance.sharding.arrays.get(name, ArrayShards(register.size, register.size))
        for name, register in sorted(_as_declared(inheritance.registers, inheritance.sharding).items())
    }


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


def _declared(program: Program, used: Sequence[RegisterShape]) -> Iterable[RegisterShape]:
    arrays = (each for each in program.arrays.values() if each.kind == "register" and not is_added(each.name))
    shapes = {each.name: RegisterShape(each.name, each.bits, each.size) for each in arrays}
    return (shapes | {shape.name: shape for shape in used}).values()


def _can_become(before: Register, register: Register) -> bool:
    """A tenant's cells are numbers, which can be cast. Tasuki's own are records, laid out for their width."""
    return not is_added(register.name) or before.width_bits == register.width_bits


def _register_losses(inheritance: Inheritance, program: Program) -> Iterator[Reason]:
    """Yield a warning for each of a tenant's registers that is gone, or has fewer cells or bits."""
    declared = {shape.name: shape for shape in _declared(program, ())}
    sizes = {("Register", name): shape.size for name, shape in declared.items()}
    for name, before in sorted(_as_declared(inheritance.registers, inheritance.sharding).items()):
        if not is_added(name):
            yield from _lost_cells({("Register", name): before.size}, sizes)
        if name in declared and (bits := declared[name].width_bits) < (had := before.width_bits):
            message = f"Register {name} narrows from {had} bits to {bits}, and loses the high ones."
            yield Reason("bits_lost", message, had, bits, subjects=(name,))


def _lost_cells(before: _Sizes, after: _Sizes) -> Iterator[Reason]:
    for (kind, name), size in sorted(before.items()):
        kept = _COUNTS_STAY if kind == "Counter" else ""
        if (new_size := after.get((kind, name))) is None:
            message = f"{kind} {name} is gone, with its {size:,} cells.{kept}"
            yield Reason("array_removed", message, subjects=(name,))
        elif new_size < size:
            message = f"{kind} {name} shrinks from {size:,} cells to {new_size:,}, and loses the rest.{kept}"
            yield Reason("cells_lost", message, size, new_size, subjects=(name,))


def _sizes(registers: Mapping[str, Register], counter_sizes: Mapping[str, int]) -> _Sizes:
    """Return the sizes of a tenant's counters, and of the meters whose buckets are among the `registers`."""
    sizes = {("Counter", name): size for name, size in counter_sizes.items()}
    for name, register in registers.items():
        if name.startswith(BUCKETS_PREFIX):
            sizes["Meter", name.removeprefix(BUCKETS_PREFIX)] = register.size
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
