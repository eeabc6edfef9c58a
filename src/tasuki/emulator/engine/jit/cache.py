"""Machine code by content, in a folder that all the switches of a machine share.

A switch executes what it finds here, so it takes nothing on trust. An entry is named by a keyed hash of its
LLVM IR and of the processor, and is sealed with a keyed hash of its name and its code. Without the cluster's
secret nobody can make an entry, change one, or pass one off as another. What fails the check, as a file
that a crash cut short does, is compiled again.
"""

import contextlib
import fcntl
import hmac
import os
import platform
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import BinaryIO

from tasuki.emulator.engine.codegen.program import Compiled
from tasuki.emulator.engine.jit.translate import translate

_SEAL_BYTES = 32
_MOST_BYTES = 256 << 20
_CORES_PER_COMPILER = 4
_TURN_POLL_S = 0.02


@dataclass(frozen=True, slots=True)
class CodeCache:
    folder: Path
    secret: bytes = field(repr=False)

    def machine_code(self, compiled: Compiled) -> bytes:
        """Returns the code for this bytecode. On a miss it runs LLVM, so call it in a short-lived process.

        Of processes that want the same code at once, one compiles and the others wait for it.
        """
        ir = translate(compiled)
        name = self._keyed_hash("name", f"{_processor()}\n{ir}".encode()).hex()
        if code := self._read(name):
            return code
        self.folder.mkdir(mode=0o700, exist_ok=True)
        with (self.folder / ".locks").open("ab") as locks:
            _wait_for_entry(locks, name)
            if code := self._read(name):
                return code
            _wait_for_turn(locks)
            from tasuki.emulator.engine.jit.backend import compile_function

            code = compile_function(ir)
            with contextlib.suppress(OSError):  # On a full disk the next switch compiles it too.
                self._write(name, code)
                self._evict()
        return code

    def _keyed_hash(self, purpose: str, content: bytes) -> bytes:
        return hmac.digest(self.secret, f"machine code {purpose}\n".encode() + content, "sha256")

    def _read(self, name: str) -> bytes | None:
        try:
            entry = (self.folder / name).read_bytes()
            (self.folder / name).touch()
        except OSError:
            return None
        seal, code = entry[:_SEAL_BYTES], entry[_SEAL_BYTES:]
        return code if hmac.compare_digest(seal, self._keyed_hash(f"of {name}", code)) else None

    def _write(self, name: str, code: bytes) -> None:
        """Makes a new file, so that a link which somebody left under that name is not followed."""
        path = self.folder / name
        path.unlink(missing_ok=True)
        with path.open("xb") as file:
            file.write(self._keyed_hash(f"of {name}", code) + code)

    def _evict(self) -> None:
        """Removes the entries that were used longest ago, until the rest fit."""
        entries = [(path.lstat(), path) for path in self.folder.glob("[!.]*")]
        held_bytes = 0
        for status, path in sorted(entries, key=lambda entry: -entry[0].st_mtime):
            held_bytes += status.st_size
            if held_bytes > _MOST_BYTES:
                path.unlink()


# Each lock is one byte of an empty file. The kernel releases it when the file is closed, or its holder dies.


def _wait_for_entry(locks: BinaryIO, name: str) -> None:
    """Waits until no other process is making this entry."""
    fcntl.lockf(locks, fcntl.LOCK_EX, 1, _compilers() + int(name[:12], 16))


def _wait_for_turn(locks: BinaryIO) -> None:
    """Waits to be one of the few that compile at once, or else a whole fabric would run LLVM together."""
    while True:
        for turn in range(_compilers()):
            with contextlib.suppress(BlockingIOError):
                fcntl.lockf(locks, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, turn)
                return
        time.sleep(_TURN_POLL_S)


def _compilers() -> int:
    return max(2, len(os.sched_getaffinity(0)) // _CORES_PER_COMPILER)


def _processor() -> str:
    """Names the instructions that this processor has. A folder may be moved to a machine that lacks some."""
    with Path("/proc/cpuinfo").open() as lines:
        features = next((line for line in lines if line.startswith(("flags", "Features"))), "")
    return f"{platform.machine()} {features}"
