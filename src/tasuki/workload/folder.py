"""Writes a workload folder. A preset and a seed always give the same bytes."""

import itertools
import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from random import Random

import msgspec

from tasuki import p4
from tasuki.errors import InputError
from tasuki.fabric import Demand, Fabric, Port, Service, dump_fabric, dump_service
from tasuki.workload.maintenance import draw_maintenance
from tasuki.workload.presets import Preset
from tasuki.workload.programs import draw_design, draw_packets, edit_entries, edit_tables
from tasuki.workload.vectors import record_vectors

_SHARE_STATEFUL = 0.5
_SHARE_OF_ENTRY_EDITS = 0.5


@dataclass(frozen=True, slots=True)
class _Tenant:
    """`edits` are the places of its edits among all."""

    name: str
    service: Service
    tables: int
    edits: tuple[int, ...]
    seed: int


def write_workload(preset: Preset, folder: Path, *, seed: int = 0, cores: int = 1) -> None:
    if folder.exists() and any(folder.iterdir()):
        raise InputError(f"{folder} is not empty.")
    for part in ("deployments", "edits", "programs", "vectors", "maintenance"):
        (folder / part).mkdir(parents=True)
    random = Random(seed)
    fabric = preset.fabric(random)
    (folder / "fabric.json").write_bytes(dump_fabric(fabric))
    tenants = _draw_tenants(preset, fabric, random)
    used = {port.endpoint for tenant in tenants for port in tenant.service.ports}
    for case, switches in draw_maintenance(fabric, used, random).items():
        (folder / "maintenance" / f"{case}.json").write_bytes(msgspec.json.encode({"switches": switches}))
    with ProcessPoolExecutor(cores, multiprocessing.get_context("spawn")) as pool:
        list(pool.map(_write_tenant, tenants, itertools.repeat(folder)))


def _draw_tenants(preset: Preset, fabric: Fabric, random: Random) -> list[_Tenant]:
    """Edits come in rounds, each of which has one edit of every tenant."""
    count, (least, most) = preset.deployments, preset.tables
    rounds = (random.sample(range(count), count) for _ in itertools.count())
    editors = list(itertools.islice(itertools.chain.from_iterable(rounds), preset.edits))
    weights = [random.lognormvariate(0, 0.6) for _ in range(count)]
    return [
        _Tenant(
            f"tenant-{number:02}",
            _draw_service(fabric, 100 * (number + 1), preset.pps * weight / sum(weights), random),
            random.randint(least, most),
            tuple(place for place, editor in enumerate(editors, 1) if editor == number),
            random.getrandbits(64),
        )
        for number, weight in enumerate(weights)
    ]


def _draw_service(fabric: Fabric, first_vni: int, pps: float, random: Random) -> Service:
    """The first port talks to each of the others, and some of them answer."""
    racks = random.sample(list(fabric.endpoints), min(len(fabric.endpoints), random.randint(2, 4)))
    ports = tuple(Port(number, rack, first_vni + number) for number, rack in enumerate(racks, 1))
    pairs = [(1, port.port) for port in ports[1:]]
    pairs += [(target, source) for source, target in pairs if random.random() < 0.5]
    demand = (Demand(*pair, round(pps / len(pairs)), random.choice((128, 256, 384))) for pair in pairs)
    return Service(ports, tuple(demand))


def _write_tenant(tenant: _Tenant, folder: Path) -> None:
    random, name = Random(tenant.seed), tenant.name
    packets = draw_packets(tenant.service, random)
    ports = tuple(port.port for port in tenant.service.ports)
    design = draw_design(tenant.tables, ports, random, stateful=random.random() < _SHARE_STATEFUL)
    files = [folder / "deployments" / f"{name}.json"]
    files += [folder / "edits" / f"{place:04}-{name}.json" for place in tenant.edits]
    paths: dict[str, str] = {}
    for file in files:
        keeps_tables = bool(paths) and random.random() < _SHARE_OF_ENTRY_EDITS
        if paths:
            design = edit_entries(design) if keeps_tables else edit_tables(design)
        program, entries, stem = design.program(), design.entries(), f"../programs/{name}.v{design.version}"
        if not keeps_tables:
            paths["program"] = f"{stem}.json"
            (file.parent / paths["program"]).write_bytes(p4.dump_program(program))
        paths["entries"] = f"{stem}.entries.json"
        (file.parent / paths["entries"]).write_bytes(p4.dump_entries(entries, program))
        file.write_bytes(msgspec.json.encode({"name": name, **paths, **dump_service(tenant.service)}))
        vectors = record_vectors(program, entries, packets, counter_at=design.counter_at)
        (folder / "vectors" / file.name).write_bytes(vectors)
