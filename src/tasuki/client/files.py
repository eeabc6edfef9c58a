"""A deployment file, with the files that it points to, as the body of one request."""

import shutil
import subprocess
import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec

from tasuki.errors import InputError
from tasuki.fabric import parse_document

P4C = "p4c-bm2-ss"


def read_deployment(path: Path, *, name: str | None = None) -> tuple[str, bytes]:
    """The name is the one given, or else the file's `name` key, or else the file's own."""
    keys = dict(_read_object(path))
    for key in ("program", "entries"):
        if isinstance(pointer := keys.get(key), str):
            other = path.parent / pointer
            keys[key] = compile_p4(other) if other.suffix == ".p4" else _read_object(other)
    keys["name"] = name = name or str(keys.get("name", path.stem))
    return name, msgspec.json.encode(keys)


def compile_p4(source: Path) -> Mapping[str, Any]:
    compiler = shutil.which(P4C)
    if compiler is None:
        raise InputError(
            f"{source} is P4 source, and {P4C} is not on PATH. Install p4c, or run `{P4C} {source.name} -o "
            f"{source.stem}.json` where it is installed and name that file as the program."
        )
    with tempfile.TemporaryDirectory() as folder:
        compiled = Path(folder) / "program.json"
        command = [compiler, str(source.absolute()), "-o", str(compiled)]
        finished = subprocess.run(command, capture_output=True, text=True, errors="replace", check=False)
        if finished.returncode:
            raise InputError(f"{P4C} rejects {source}:\n{finished.stderr.strip()}")
        return _read_object(compiled)


def _read_object(path: Path) -> Mapping[str, Any]:
    try:
        return parse_document(path.read_bytes(), str(path))
    except OSError as error:
        raise InputError(f"{path} cannot be read: {error.strerror}.") from None


def read_switches(path: Path) -> list[str]:
    """A maintenance case of a workload folder."""
    try:
        return msgspec.convert(_read_object(path).get("switches"), list[str])
    except msgspec.ValidationError:
        raise InputError(f"{path} must have a list of names under `switches`.") from None
