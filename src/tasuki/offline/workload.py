"""Reads a workload folder. Programs are left on disk for the processes that split them."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import msgspec

from tasuki.errors import InputError, UnsupportedError
from tasuki.fabric import Fabric, Service, load_fabric, load_service, parse_document
from tasuki.inputs import COMPILER_KEYS, inline_deployment, name_of
from tasuki.p4runtime.p4info import as_described

_SUFFIXES = (".json", ".yaml", ".yml")


@dataclass(frozen=True, slots=True)
class WorkloadDeployment:
    """`program` and `entries` are files, or the JSON that the deployment's own `file` has inline."""

    name: str
    file: Path
    service: Service
    program: Path | bytes
    entries: Path | bytes | None
    tests: bytes | None = None


@dataclass(frozen=True, slots=True)
class Workload:
    fabric: Fabric
    deployments: tuple[WorkloadDeployment, ...]

    def without(self, down: frozenset[str]) -> "Workload":
        """Returns the workload as if these switches had never been there.

        A rack may be left with no switch.
        """
        fabric = self.fabric
        if unknown := sorted(down - fabric.switches.keys()):
            raise InputError(f"The fabric has no switch {unknown[0]!r} to take down.")
        if down == fabric.switches.keys():
            raise InputError("Every switch of the fabric would be down.")
        left = replace(
            fabric,
            switches={name: switch for name, switch in fabric.switches.items() if name not in down},
            links=tuple(link for link in fabric.links if link.a not in down and link.b not in down),
            endpoints={
                name: replace(endpoint, switches=tuple(s for s in endpoint.switches if s not in down))
                for name, endpoint in fabric.endpoints.items()
            },
        )
        return replace(self, fabric=left)


@contextmanager
def naming(file: Path) -> Iterator[None]:
    """Puts the file in front of any error in it."""
    try:
        yield
    except UnsupportedError:
        raise
    except (InputError, OSError) as error:
        raise InputError(f"{file}: {error}") from error


def read_workload(folder: Path) -> Workload:
    """Reads the fabric, and the files in `deployments/` in name order."""
    fabrics = [file for suffix in _SUFFIXES if (file := folder / f"fabric{suffix}").is_file()]
    if not fabrics or not (folder / "deployments").is_dir():
        raise InputError(f"{folder} is not a workload: it needs a fabric.json and a folder deployments/.")
    with naming(fabrics[0]):
        fabric = load_fabric(fabrics[0].read_bytes())
    deployments: list[WorkloadDeployment] = []
    users: dict[str, Path] = {}
    for file in sorted((folder / "deployments").iterdir(), key=lambda file: file.stem):
        if file.suffix in _SUFFIXES:
            with naming(file):
                deployment = _read_deployment(file, fabric)
                _take_names(deployment, users)
            deployments.append(deployment)
    return Workload(fabric, tuple(deployments))


def _take_names(deployment: WorkloadDeployment, users: dict[str, Path]) -> None:
    """Notes in `users` that the deployment has its name and its VNIs, which no other may have."""
    vnis = [f"VNI {port.vni}" for port in deployment.service.host_ports]
    for key in (f"the name {deployment.name}", *vnis):
        user = users.setdefault(key, deployment.file)
        if user != deployment.file:
            raise InputError(f"{key} is in use by {user.name}.")


def read_switch_set(file: Path) -> frozenset[str]:
    """Reads a file of `maintenance/`."""
    with naming(file):
        switches = parse_document(file.read_bytes(), "it").get("switches")
        if not isinstance(switches, list) or not all(isinstance(name, str) for name in switches):
            raise InputError("`switches` must be a list of names.")
    return frozenset(switches)


def _read_deployment(file: Path, fabric: Fabric) -> WorkloadDeployment:
    document = parse_document(file.read_bytes(), "it")
    service = load_service(document, fabric)
    name = name_of(document, file)
    if name in ("..", "plan.json") or Path(name).name != name or "\0" in name:
        raise InputError(f"deployment.name: {name!r} cannot name a folder of the plan.")
    if (program := _source(document, "program", file.parent)) is None:
        raise InputError("deployment.program is missing.")
    tests = None
    if any(document.get(key) is not None for key in ("p4info", "tests", *COMPILER_KEYS)):
        keys = msgspec.json.decode(inline_deployment({**document, "entries": None}, file))
        p4info = None if keys.get("p4info") is None else str(keys["p4info"])
        program = as_described(msgspec.json.encode(keys["program"]), p4info)
        tests = None if keys.get("tests") is None else msgspec.json.encode(keys["tests"])
    return WorkloadDeployment(name, file, service, program, _source(document, "entries", file.parent), tests)


def _source(document: Mapping[str, Any], key: str, folder: Path) -> Path | bytes | None:
    match document.get(key):
        case None:
            return None
        case dict(inline):
            return msgspec.json.encode(inline)
        case str(commands) if key == "entries" and "\n" in commands:
            return msgspec.json.encode(commands)
        case str(path) if "\0" not in path and (folder / path).is_file():
            return folder / path
        case other:
            raise InputError(f"deployment.{key}: {other!r} is neither a file nor an object.")
