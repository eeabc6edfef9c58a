"""Runs p4lang's compiler, where it is installed."""

import os
import re
import shlex
import shutil
import subprocess
import tempfile
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from tasuki.errors import InputError
from tasuki.p4.bmv2.annotations import annotated
from tasuki.p4.bmv2.architectures import refuse_other_source

P4C = "p4c-bm2-ss"
_DEFINE = re.compile(r"[A-Za-z_][A-Za-z0-9_]*(=[^\n\0]*)?")
_NO_P4INFO = re.compile(r"-Werror=(unsupported|duplicate)|P4Runtime")
_NO_P4INFO_HINT = (
    "\nTasuki also has p4c write a P4Info, which says whose `entries` are const. If only that fails, as for "
    "a key whose `enum` has no underlying type, change the source, or deploy the JSON that p4c writes alone. "
    "All `entries` of such JSON are const."
)


@dataclass(frozen=True, slots=True)
class Preprocessing:
    """What p4c is given with `-D`, each as NAME or NAME=VALUE, and with `-I`."""

    defines: tuple[str, ...] = ()
    include_dirs: tuple[Path, ...] = ()

    def overriding(self, other: "Preprocessing") -> "Preprocessing":
        """Merge with `other`. This object's definitions win, and its folders are searched first."""
        by_name = {define.partition("=")[0]: define for define in (*other.defines, *self.defines)}
        return Preprocessing(tuple(by_name.values()), (*self.include_dirs, *other.include_dirs))

    def arguments(self, source: Path) -> list[str]:
        """Folders are given relative to the source, so that the JSON is the same in every checkout.

        p4c pastes the arguments into a shell command as they are, so each is quoted.
        """
        for define in self.defines:
            if not _DEFINE.fullmatch(define):
                raise InputError(f"{define!r} defines nothing. Give NAME, or NAME=VALUE.")
        for folder in self.include_dirs:
            if not folder.is_dir():
                raise InputError(f"{folder} cannot be searched for included files: there is no such folder.")
        folders = (os.path.relpath(folder.resolve(), source.parent.resolve()) for folder in self.include_dirs)
        return [
            *(f"-D{shlex.quote(define)}" for define in self.defines),
            *(f"-I{shlex.quote(f'./{folder}')}" for folder in folders),
        ]


NO_PREPROCESSING = Preprocessing()


def has_p4c() -> bool:
    return shutil.which(P4C) is not None


def compile_p4(source: Path, preprocessing: Preprocessing = NO_PREPROCESSING) -> Mapping[str, Any]:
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
        command += preprocessing.arguments(source)
        command += ["--p4runtime-files", str(p4info), "--p4runtime-entries-files", str(entries)]
        finished = subprocess.run(
            command, cwd=source.parent, capture_output=True, text=True, errors="replace"
        )
        if finished.returncode or not compiled.exists():
            refuse_other_source(text, finished.stderr, str(source))
            hint = _NO_P4INFO_HINT if _NO_P4INFO.search(finished.stderr) else ""
            raise InputError(f"{P4C} rejects {source}:\n{finished.stderr.strip()}{hint}")
        program = annotated(compiled.read_bytes(), p4info.read_bytes(), entries.read_bytes())
    return msgspec.json.decode(program, type=dict[str, Any])
