"""Runs p4lang's compiler, where it is installed."""

import os
import re
import shlex
import shutil
import subprocess
import tempfile
from collections.abc import Mapping
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from tasuki.errors import InputError
from tasuki.p4.bmv2.annotations import annotated, with_register_signs
from tasuki.p4.bmv2.architectures import refuse_other_source
from tasuki.p4.types.source import LAST_TYPED_PASS, with_declared_types
from tasuki.p4c.cache import run_or_restore
from tasuki.values.json_text import compact

P4C = "p4c-bm2-ss"
_DEFINE = re.compile(r"[A-Za-z_]\w*(\([\w,. ]*\))?(=[^\n\0]*)?", re.ASCII)
_WRITABLE_ENTRIES = re.compile(rb"(?<!const )\bentries = \{$", re.MULTILINE)
"""As p4c prints a program that it has parsed: with no comments or macros, and one property on a line."""
_LARGE_HEAP = {"GC_INITIAL_HEAP_SIZE": "128M"}
"""p4c then spends a tenth less of its time collecting garbage."""
_LAST_PASS = "MidEndLast"
_REGISTER = re.compile(r'^(?:.*@name\("\.?([^"]+)"\))?.*\bregister<(int|bit)<.* (\w+);$', re.MULTILINE)
"""As p4c prints a program after its last pass: with whole names, and no `typedef` in use."""


@dataclass(frozen=True, slots=True)
class Preprocessing:
    """What p4c is given with `-D`, each as NAME or NAME=VALUE, and with `-I`."""

    defines: tuple[str, ...] = ()
    include_dirs: tuple[Path, ...] = ()

    def overriding(self, other: "Preprocessing") -> "Preprocessing":
        """Merge with `other`. This object's definitions win, and its folders are searched first."""
        by_name = {re.split("[=(]", define)[0]: define for define in (*other.defines, *self.defines)}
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


def compile_p4(
    source: Path, preprocessing: Preprocessing = NO_PREPROCESSING, *, uses_cache: bool = False
) -> Mapping[str, Any]:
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
        compiled, p4info, entries, parsed = (
            Path(folder, name) for name in ("program.json", "p4info.json", "entries.json", "parsed.p4")
        )
        command = [str(Path(compiler).absolute()), *_naming(source), "-o", str(compiled)]
        command += [*preprocessing.arguments(source), "--dump", folder, "--top4", LAST_TYPED_PASS]

        def errors_of(*options: str) -> str | None:
            ran = subprocess.run(
                [*command, *options],
                cwd=source.parent,
                env=_LARGE_HEAP | os.environ,
                capture_output=True,
                text=True,
                errors="replace",
            )
            return ran.stderr.strip() if ran.returncode or not compiled.exists() else None

        for_p4info = "--p4runtime-files", str(p4info), "--p4runtime-entries-files", str(entries)
        run = partial(errors_of, *for_p4info)
        no_p4info = (
            run_or_restore([*command, *for_p4info], source.parent, Path(folder), run) if uses_cache else run()
        )
        if no_p4info is None:
            program = annotated(compact(_written(compiled)), _written(p4info), _written(entries))
        elif (errors := errors_of("--pp", str(parsed), "--top4", _LAST_PASS)) is not None:
            refuse_other_source(text, errors, str(source))
            raise InputError(f"{P4C} rejects {source}:\n{errors}")
        elif _WRITABLE_ENTRIES.search(parsed.read_bytes()):
            raise InputError(
                f"{source} has `entries` that are not const. Only a P4Info can say so, and {P4C} writes "
                f"none:\n{no_p4info}\nMend that, or move those entries to the deployment's `entries`."
            )
        else:
            # All its `entries` are const, as JSON alone has them.
            (resolved,) = Path(folder).glob(f"*{_LAST_PASS}*")
            registers = _REGISTER.findall(_written(resolved).decode())
            signs = {name or own_name: kind == "int" for name, kind, own_name in registers}
            program = with_register_signs(compact(_written(compiled)), signs)
        typed = max(Path(folder).glob(f"*{LAST_TYPED_PASS}*"))
        program = with_declared_types(program, _written(typed).decode())
    return msgspec.json.decode(program, type=dict[str, Any]) | {"program": f"./{source.name}"}


def _naming(source: Path) -> list[str]:
    """Return the arguments that name a source.

    p4c pastes its input's name into a shell command, and escapes any quotes in it. So a name that needs
    quotes goes to the preprocessor behind an option, which is pasted as it is.
    """
    name = f"./{source.name}"
    return [name] if shlex.quote(name) == name else [os.devnull, f"-U_ -include {shlex.quote(name)}"]


def _written(output: Path) -> bytes:
    """p4c quotes the source's bytes, whatever the encoding of its comments."""
    return output.read_bytes().decode(errors="replace").encode()
