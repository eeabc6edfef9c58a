"""Writes a workload folder. A preset, a family and a seed always give the same bytes."""

import itertools
import math
import multiprocessing
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from random import Random

import msgspec

from tasuki import p4
from tasuki.errors import InputError
from tasuki.fabric import TAG_BYTES, Demand, Fabric, Port, Service, SwitchModel, dump_fabric, dump_service
from tasuki.p4c import P4C, has_p4c
from tasuki.place import Chain
from tasuki.split import Limits
from tasuki.workload.chains import chain_of
from tasuki.workload.crowding import Sized, crowd
from tasuki.workload.families import FAMILIES, Family, FamilyTenant, FamilyVersion
from tasuki.workload.maintenance import draw_maintenance
from tasuki.workload.planting import Planting, plant
from tasuki.workload.presets import Preset
from tasuki.workload.sizing import resized
from tasuki.workload.vectors import record_vectors


def write_workload(
    preset: Preset, folder: Path, *, family: str | None = None, seed: int = 0, cores: int = 1
) -> None:
    """The preset gives the fabric and the sizes. `family`, one of `FAMILIES`, replaces its programs."""
    family = family or preset.family
    chosen = FAMILIES[family]
    if chosen.needs_p4c and not has_p4c():
        raise InputError(f"The family {family} is P4 source, and {P4C} is not on PATH. Install p4c.")
    if folder.exists() and any(folder.iterdir()):
        raise InputError(f"{folder} is not empty.")
    for part in ("deployments", "edits", "programs", "vectors", "maintenance"):
        (folder / part).mkdir(parents=True)
    random = Random(seed)
    fabric = preset.fabric(random)
    sized: Mapping[FamilyTenant, Sequence[Sized]] = {}
    if preset.fill:
        draw_tenant = partial(_draw_one_tenant, preset, fabric, random)
        sized = crowd(fabric, preset.fill, preset.sizing, preset.edits, chosen, draw_tenant, random)
        tenants: Sequence[FamilyTenant] = list(sized)
        _write_witnesses(sized, folder)
    elif preset.planting:
        fabric, tenants = _plant_tenants(preset, preset.planting, chosen, fabric, random)
    else:
        tenants = chosen.attach(_draw_tenants(preset, fabric, random), fabric)
    (folder / "fabric.json").write_bytes(dump_fabric(fabric))
    used = {port.endpoint for tenant in tenants for port in tenant.service.ports}
    for case, switches in draw_maintenance(fabric, used, random).items():
        (folder / "maintenance" / f"{case}.json").write_bytes(msgspec.json.encode({"switches": switches}))
    with ProcessPoolExecutor(cores, multiprocessing.get_context("spawn")) as pool:
        write = partial(_write_tenant, family=chosen, fabric=fabric, folder=folder)
        list(pool.map(write, tenants, [sized.get(tenant, ()) for tenant in tenants]))


def _draw_tenants(preset: Preset, fabric: Fabric, random: Random) -> list[FamilyTenant]:
    count, (least, most) = preset.deployments, preset.tables
    edits = _draw_edits(count, preset, random)
    weights = [random.lognormvariate(0, 0.6) for _ in range(count)]
    return [
        FamilyTenant(
            f"tenant-{number:02}",
            _draw_service(fabric, 100 * (number + 1), preset.pps * weight / sum(weights), random),
            random.randint(least, most),
            edits[number],
            random.getrandbits(64),
        )
        for number, weight in enumerate(weights)
    ]


def _draw_one_tenant(preset: Preset, fabric: Fabric, random: Random, number: int) -> FamilyTenant:
    pps = preset.pps / preset.deployments * random.lognormvariate(0, 0.6)
    name, first_vni = f"tenant-{number:03}", 100 * (number + 1)
    if preset.most_ports is None:
        service = _draw_service(fabric, first_vni, pps, random)
        return FamilyTenant(name, service, random.randint(*preset.tables), (), random.getrandbits(64))
    tables = _log_uniform(*preset.tables, random)
    ports = min(_log_uniform(2, preset.most_ports, random) for _ in range(2))
    service = _draw_service(fabric, first_vni, pps, random, ports)
    return FamilyTenant(name, service, tables, (), random.getrandbits(64), reworks=True)


def _log_uniform(least: int, most: int, random: Random) -> int:
    return round(least * math.pow(most / least, random.random()))


def _draw_edits(tenants: int, preset: Preset, random: Random) -> list[tuple[int, ...]]:
    """Returns the places of each tenant's edits among all.

    They come in rounds, with one edit for every tenant.
    """
    rounds = (random.sample(range(tenants), tenants) for _ in itertools.count())
    editors = list(itertools.islice(itertools.chain.from_iterable(rounds), preset.edits))
    if preset.busy_editors:
        busy = random.sample(range(tenants), preset.busy_editors)
        editors = [random.choice(busy) if random.random() < 0.5 else editor for editor in editors]
    return [tuple(place for place, editor in enumerate(editors, 1) if editor == n) for n in range(tenants)]


def _plant_tenants(
    preset: Preset, planting: Planting, family: Family, fabric: Fabric, random: Random
) -> tuple[Fabric, Sequence[FamilyTenant]]:
    """Draws tenants whose first versions are known to fit together, and the fabric that is sized for them."""
    drawn: dict[str, FamilyTenant] = {}

    def draw_chain(name: str, service: Service, model: SwitchModel, random: Random) -> Chain | None:
        tenant = drawn[name] = FamilyTenant(
            name, service, random.randint(*preset.tables), (), random.getrandbits(64)
        )
        first = next(family.versions(tenant, fabric, Random(tenant.seed)))
        return chain_of(name, service, first.program, Limits(model, fabric.metadata_budget_bytes - TAG_BYTES))

    planted = plant(fabric, planting, draw_chain, random)
    if not planted.deployments:
        raise InputError("No program of this family could be planted in the fabric.")
    edits = _draw_edits(len(planted.deployments), preset, random)
    tenants = []
    for (chain, _), places in zip(planted.deployments, edits, strict=True):
        tenants.append(replace(drawn[chain.name], service=chain.service, edits=places))
    return planted.fabric, tenants


def _draw_service(fabric: Fabric, first_vni: int, pps: float, random: Random, count: int = 0) -> Service:
    """The first port talks to each of the others, and some of them answer."""
    racks = random.sample(list(fabric.endpoints), min(len(fabric.endpoints), count or random.randint(2, 4)))
    ports = tuple(Port(number, rack, first_vni + number) for number, rack in enumerate(racks, 1))
    pairs = [(1, port.port) for port in ports[1:]]
    pairs += [(target, source) for source, target in pairs if random.random() < 0.5]
    demand = (Demand(*pair, round(pps / len(pairs)), random.choice((128, 256, 384))) for pair in pairs)
    return Service(ports, tuple(demand))


def _files_of(tenant: FamilyTenant, folder: Path) -> list[Path]:
    edits = [folder / "edits" / f"{place:04}-{tenant.name}.json" for place in tenant.edits]
    return [folder / "deployments" / f"{tenant.name}.json", *edits]


def _write_witnesses(sized: Mapping[FamilyTenant, Sequence[Sized]], folder: Path) -> None:
    (folder / "witness").mkdir()
    refused = {}
    for tenant, versions in sized.items():
        for file, version in zip(_files_of(tenant, folder), versions, strict=True):
            if isinstance(version.witness, str):
                refused[file.stem] = version.witness
                continue
            chain, placement = version.witness
            witness = {
                "metadata_bytes": chain.metadata_bytes,
                "segments": [{copy.switch: copy.layout for copy in row} for row in placement.copies],
                "routes": [route for route in placement.routes if route.share],
            }
            (folder / "witness" / file.name).write_bytes(msgspec.json.encode(witness))
    (folder / "expect.json").write_bytes(msgspec.json.encode({"refused": {}, "refused_edits": refused}))


def _with_sizes(versions: Iterator[FamilyVersion], sized: Sequence[Sized]) -> Iterator[FamilyVersion]:
    """A program keeps its identity while nothing in it changes, which marks an edit of entries."""
    drawn = list(itertools.islice(versions, sized[-1].number + 1))
    program = None
    for each in sized:
        if (new := resized(drawn[each.number].program, each.sizes)) != program or program is None:
            program = new
        yield replace(drawn[each.number], program=program, files={})


def _loses_cells(before: p4.Program, after: p4.Program) -> bool:
    """A generated edit leaves a register as it is, or removes it."""
    return any(
        each.kind == "register" and after.arrays.get(name) != each for name, each in before.arrays.items()
    )


def _write_tenant(
    tenant: FamilyTenant, sized: Sequence[Sized], family: Family, fabric: Fabric, folder: Path
) -> None:
    name, files = tenant.name, _files_of(tenant, folder)
    versions = family.versions(tenant, fabric, Random(tenant.seed))
    if sized:
        versions = _with_sizes(versions, sized)
    program, paths = None, {}
    for number, (file, version) in enumerate(zip(files, versions, strict=False), 1):
        stem = f"../programs/{name}.v{number}"
        keys: dict[str, object] = {"name": name}
        if program and _loses_cells(program, version.program):
            keys["accept_loss"] = True
        if version.program is not program:
            program, paths["program"] = version.program, f"{stem}.json"
            for suffix, content in {".json": p4.dump_program(program), **version.files}.items():
                (file.parent / f"{stem}{suffix}").write_bytes(content)
        paths["entries"] = f"{stem}.entries.json"
        (file.parent / paths["entries"]).write_bytes(p4.dump_entries(version.entries, program))
        file.write_bytes(msgspec.json.encode({**keys, **paths, **dump_service(tenant.service)}))
        vectors = record_vectors(program, version.entries, version.packets, counter_at=version.counter_at)
        (folder / "vectors" / file.name).write_bytes(vectors)
