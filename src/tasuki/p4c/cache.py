"""Keeps what p4c wrote in its last few runs, so that an edit of rows, or `apply` after `plan`, skips it.

p4c reads nothing but its preprocessor's output, comments and all. A run is kept under a digest of that text,
its options, and the compiler itself. Whatever goes wrong here only means that p4c runs.
"""

import os
import subprocess
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from tasuki.system.private_files import create_private
from tasuki.values.digests import digest

_MOST_RUNS = 64


def run_or_restore(command: Sequence[str], cwd: Path, out: Path, run: Callable[[], str | None]) -> str | None:
    """Fill the empty folder `out` as `run` would, which runs the `command` and returns its errors, if any."""
    if (kept := _place_of(command, cwd, out)) is None:
        return run()
    with suppress(OSError, ValueError):
        for name, content in msgspec.msgpack.decode(kept.read_bytes(), type=dict[str, bytes]).items():
            (out / Path(name).name).write_bytes(content)
        kept.touch()
        return None
    # The source may have been saved again while p4c ran.
    if (errors := run()) is None and _place_of(command, cwd, out) == kept:
        with suppress(OSError):
            _keep({each.name: each.read_bytes() for each in out.iterdir()}, kept)
    return errors


def _place_of(command: Sequence[str], cwd: Path, out: Path) -> Path | None:
    with suppress(OSError, RuntimeError, subprocess.CalledProcessError):
        folder = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "tasuki", "p4c")
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        if folder.stat().st_uid == os.geteuid():
            version, preprocessed = (
                subprocess.run(each, cwd=cwd, capture_output=True, check=True)
                for each in ([command[0], "--version"], [*command, "-E"])
            )
            options = [os.fsencode(each.replace(str(out), "")) for each in command]
            built_ns = Path(command[0]).stat().st_mtime_ns
            inputs = version.stdout, version.stderr, built_ns, options, preprocessed.stdout
            return folder / digest(msgspec.msgpack.encode(inputs))
    return None


def _keep(files: dict[str, bytes], place: Path) -> None:
    """Another command may be keeping the same run just now, so each writes a file of its own first."""
    draft = place.with_suffix(f".{os.urandom(8).hex()}")
    with create_private(draft) as file:
        file.write(msgspec.msgpack.encode(files))
    draft.replace(place)
    for old in sorted(place.parent.iterdir(), key=lambda each: each.stat().st_mtime)[:-_MOST_RUNS]:
        old.unlink()
