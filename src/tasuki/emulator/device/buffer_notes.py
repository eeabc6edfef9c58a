"""Keeps a rack's `BufferNote` with its machine's supervisor, so that the note outlives a crash of the rack.

With no leader nobody reads a rack's reports, and no neighbour has seen the packets that the rack buffers.
"""

import contextlib

import msgspec

from tasuki.forwarding.node import BufferNote
from tasuki.wire.directory import Address
from tasuki.wire.socket_keeper import post_note, take_sockets

_MOST_EARLIER_BOOTS = 8


class BufferNotes:
    """`inherited` are the last notes of the rack's earlier boots, oldest first."""

    def __init__(self, machine: Address, rack: str) -> None:
        self._machine, self._name = machine, f"{rack}'s buffers"
        encoded, _ = take_sockets(machine, self._name)
        notes = msgspec.msgpack.decode(encoded, type=tuple[BufferNote, ...]) if encoded else ()
        self.inherited = notes[-_MOST_EARLIER_BOOTS:]
        self._posted = BufferNote(boot="", sequence=0)

    def post(self, note: BufferNote) -> None:
        """Never waits. If the supervisor cannot take the note, the next call tries again."""
        if note.undelivered != self._posted.undelivered:
            with contextlib.suppress(OSError):
                encoded = msgspec.msgpack.encode((*self.inherited, note))
                post_note(self._machine, self._name, encoded, may_wait=False)
                self._posted = note
