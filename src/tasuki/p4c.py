"""Runs p4lang's compiler, where it is installed."""

import shutil
import subprocess
import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec

from tasuki.errors import InputError
from tasuki.p4.bmv2.architectures import refuse_other_source

P4C = "p4c-bm2-ss"


def has_p4c() -> bool:
    return shutil.which(P4C) is not None


def compile_p4(source: Path) -> Mapping[str, Any]:
    """The BMv2 JSON of a v1model program. It quotes the source by its bare name, wherever that lies."""
    text, compiler = source.read_text(errors="replace") if source.is_file() else "", shutil.which(P4C)
    if compiler is None:
        refuse_other_source(text, "", str(source))
        raise InputError(
            f"{source} is P4 source, and {P4C} is not on PATH. Install p4c, or run `{P4C} {source.name} -o "
            f"{source.stem}.json` where it is installed and name that file as the program."
        )
    if not source.is_file():
        raise InputError(f"{source} cannot be read: there is no such file.")
    with tempfile.TemporaryDirectory() as folder:
        compiled = Path(folder) / "program.json"
        command = [str(Path(compiler).absolute()), f"./{source.name}", "-o", str(compiled)]
        finished = subprocess.run(
            command, cwd=source.parent, capture_output=True, text=True, errors="replace", check=False
        )
        if finished.returncode or not compiled.exists():
            refuse_other_source(text, finished.stderr, str(source))
            raise InputError(f"{P4C} rejects {source}:\n{finished.stderr.strip()}")
        return msgspec.json.decode(compiled.read_bytes(), type=dict[str, Any])
