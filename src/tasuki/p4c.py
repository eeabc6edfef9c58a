"""Runs p4lang's compiler, where it is installed."""

import shutil
import subprocess
import tempfile
from collections.abc import Mapping
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from tasuki.errors import InputError
from tasuki.p4.bmv2.annotations import annotated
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
        compiled, p4info, entries = (
            Path(folder, f"{name}.json") for name in ("program", "p4info", "entries")
        )
        command = [str(Path(compiler).absolute()), f"./{source.name}", "-o", str(compiled)]
        run = partial(subprocess.run, cwd=source.parent, capture_output=True, text=True, errors="replace")
        describing = ["--p4runtime-files", str(p4info), "--p4runtime-entries-files", str(entries)]
        if not run([*command, *describing]).returncode and compiled.exists():
            program = annotated(compiled.read_bytes(), p4info.read_bytes(), entries.read_bytes())
        elif not (finished := run(command)).returncode and compiled.exists():
            program = compiled.read_bytes()  # p4c compiles some programs for which it can write no P4Info.
        else:
            refuse_other_source(text, finished.stderr, str(source))
            raise InputError(f"{P4C} rejects {source}:\n{finished.stderr.strip()}")
    return msgspec.json.decode(program, type=dict[str, Any])
