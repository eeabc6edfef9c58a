"""The register cells that a node's process leaves on its disk when it is terminated.

That takes no leader, controller or neighbour. The node's next process never runs a packet on them. It only
offers them to the leader, which knows whether they are still of use: see `rollout/routing/left_cells.py`.
"""

from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import msgspec
import structlog
import zstandard
from msgspec import structs

from tasuki.emulator.engine import Cells, note_progress
from tasuki.emulator.node import Node
from tasuki.errors import NotFoundError
from tasuki.forwarding.pages import Page
from tasuki.forwarding.terms import Holding, LeftCopy
from tasuki.private_files import replace_file
from tasuki.wire.p4runtime.externs import NextPage
from tasuki.wire.process_probe import LEFT_CELLS_FILE

_Copies = dict[str, tuple[LeftCopy, list[Page]]]
"""By register."""

log = structlog.get_logger()


class LeftCells:
    """A node with no `disk` finds nothing, and leaves nothing."""

    def __init__(self, disk: Path | None = None) -> None:
        self._file = disk / LEFT_CELLS_FILE if disk else None
        self._copies = _read(self._file) if self._file else {}
        self._needed = set(self._copies)

    def holdings(self) -> dict[str, Holding]:
        return {register: Holding(left=left) for register, (left, _) in self._copies.items()}

    def next_page(self, register: str, start: int) -> NextPage:
        if register not in self._copies:
            raise NotFoundError(f"No cells of {register} were left here.")
        left, pages = self._copies[register]
        return NextPage(next((page for page in pages if page.start >= start), None), left.stamp)

    def keep_only(self, registers: frozenset[str]) -> None:
        """Call this with the kept registers of each config. The leader needs no other left copy."""
        if self._file and self._needed and self._needed.isdisjoint(registers):
            with suppress(OSError):
                self._file.unlink()
        self._needed &= registers

    def leave(self, node: Node) -> None:
        """Write every copy to the disk. The caller holds the node's turn, and ends the process within it."""
        copies = {register: self._copies[register] for register in self._needed}
        for register, holding in node.holdings().items():
            stamp = node.stamp(register)
            if cells := node.cells(register):
                standings = {n: replace(each, is_over=True) for n, each in holding.standings.items()}
                copies[register] = LeftCopy(stamp, standings), _pages(cells, node.marks(register))
        if not (self._file and copies):
            return
        content = zstandard.ZstdCompressor(write_checksum=True).compress(msgspec.msgpack.encode(copies))
        try:
            self._file.parent.mkdir(parents=True, exist_ok=True)
            replace_file(self._file, content)
        except OSError as error:
            log.error("the registers could not be left on the disk", error=str(error))


def _pages(cells: Cells, marks: bytes) -> list[Page]:
    pages: list[Page] = []
    while written := cells.next_written(pages[-1].stop if pages else 0, cells.size):
        pages.append(structs.replace(cells.page_of(cells.copy_of(written)), marks=b"" if pages else marks))
        note_progress()
    return pages


def _read(file: Path) -> _Copies:
    try:
        return msgspec.msgpack.decode(zstandard.decompress(file.read_bytes()), type=_Copies)
    except FileNotFoundError:
        return {}
    except (OSError, zstandard.ZstdError, msgspec.DecodeError) as error:
        log.error("the registers on the disk cannot be read", error=str(error))
        return {}
